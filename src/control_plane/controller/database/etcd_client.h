#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "control_plane/api/http_client.h"

namespace keel::controller {

// PEM files. All are empty for plaintext, which only loopback addresses may use.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

api::HttpClientOptions make_etcd_http_options(const std::vector<std::string>& urls,
                                              const TlsFiles& tls);

struct EtcdEntry {
  std::string key;
  std::optional<std::string> value;  // Absent for a deletion.
  Revision revision{};               // The revision of the key's last change.
  std::uint64_t version = 0;         // The number of writes since the key was created.
};

struct EtcdRange {
  Revision revision{};  // etcd's current revision, even if an earlier one was read.
  std::vector<EtcdEntry> entries;
  bool has_more = false;
};

struct EtcdWrite {
  std::string key;
  std::optional<std::string> value;  // Absent to delete the key.
  // The revision is zero if the key must not exist, and absent for an unconditional write.
  std::optional<Revision> expected_revision;
  bool is_condition = false;  // The key is only compared.
};

// Returns the first key above all that start with `prefix`.
std::string get_end_key(std::string prefix);

// A thread-safe client of etcd's JSON gateway (3.4 and later) that fails over between endpoints.
// Calls block, and throw Error with kUnavailable.
class EtcdClient {
 public:
  explicit EtcdClient(const std::vector<std::string>& urls, const TlsFiles& tls = {});

  // Every revision in the arguments and results of later calls is etcd's plus `base_revision`.
  void set_base_revision(Revision base_revision) { base_revision_ = base_revision; }

  // Calls `on_entry` for each key that starts with `prefix`, in byte order, and returns the one
  // revision at which all were read.
  Revision read_prefix(const std::string& prefix,
                       const std::function<void(const EtcdEntry&)>& on_entry);

  // Reads linearizably up to `limit` keys from `key` to before `end_key`, or `key` alone if
  // `end_key` is empty. A `revision` of zero means the current one.
  EtcdRange read_range(const std::string& key, const std::string& end_key = "",
                       std::uint32_t limit = 0, Revision revision = {});

  // Returns the transaction's revision, or nothing if a condition failed. It is not retried, and
  // after an Error it may still be applied later.
  std::optional<Revision> commit_writes(std::span<const EtcdWrite> writes);

  enum class WatchEnd : std::uint8_t { kInterrupted, kRejected };
  // Calls `on_revision` with the changes of each revision from `first_revision` on. Returns
  // kInterrupted if the connection ends or is silent for a few seconds. Returns kRejected if etcd
  // has compacted the revisions or cannot send them in one message, or if `on_revision` returns
  // false.
  WatchEnd watch_range(const std::string& key, const std::string& end_key, Revision first_revision,
                       const std::function<bool(std::span<const EtcdEntry>)>& on_revision);

  void compact_history(Revision revision);
  void cancel_calls();

 private:
  std::uint64_t get_etcd_revision(Revision revision) const;
  std::string send_request(const std::string& path, std::string body, std::size_t attempt_count);

  std::atomic<Revision> base_revision_{};
  api::HttpClient requests_;
  api::HttpClient watches_;  // Separate, so that an idle watch does not cause a failover.
};

}  // namespace keel::controller
