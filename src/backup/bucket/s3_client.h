#pragma once

#include <filesystem>
#include <memory>

#include "backup/bucket/bucket_monitor.h"
#include "backup/bucket/object_store.h"

namespace keel::backup {

struct S3Options {
  std::string url;     // Of the bucket, without a trailing slash.
  std::string prefix;  // Empty, or ends with a slash. It needs no percent-encoding.
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::filesystem::path ca_file;  // Empty for the system's authorities.
  Duration retry_timeout = 20s;   // No further attempt starts this long after a call began.
  Duration slow_timeout = 10s;    // A longer request shows a slow bucket.
  std::uint64_t bytes_per_second_max = std::uint64_t{1200} << 20;  // Of all objects together.
};

// A bucket of an S3 server, through libcurl. It contacts only S3Options::url. Errors name neither
// that nor the credentials, because tenants see them.
class S3Client : public ObjectStore {
 public:
  // `monitor` must outlive this object.
  S3Client(S3Options options, BucketMonitor& monitor);
  ~S3Client() override;

  void put_object(const std::string& key, Bytes contents, const std::stop_token& stop) override;
  std::optional<Buffer> get_object(const std::string& key, const std::stop_token& stop) override;
  void delete_object(const std::string& key, const std::stop_token& stop) override;
  std::vector<std::string> list_keys(const std::string& prefix,
                                     const std::stop_token& stop) override;

 private:
  struct Request;
  struct Response;
  struct Connection;

  // Returns a success, or a response that says that the object does not exist.
  Response send_with_retries(const Request& request, const std::stop_token& stop);
  Response send_once(const Request& request, const std::stop_token& stop);
  // Waits until the budget has paid for all earlier objects, and charges this one.
  void pace_transfer(std::size_t byte_count, const std::stop_token& stop);

  const S3Options options_;
  BucketMonitor& monitor_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
  TimePoint next_transfer_time_;
};

}  // namespace keel::backup
