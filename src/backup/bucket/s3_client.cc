#include "backup/bucket/s3_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <curl/curl.h>
#include <fmt/format.h>

#include <functional>

#include "backup/bucket/interruptible_sleep.h"
#include "backup/bucket/s3_xml.h"
#include "common/config/units.h"
#include "control_plane/security/secrets.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
// A transfer fails if it stays below this rate for this long.
constexpr long kStallBytesPerSecond = 1024;
constexpr long kStallTimeoutSeconds = 30;
constexpr long kTransferBufferBytes = 512 << 10;
constexpr Duration kBackoffMin = 100ms;
constexpr Duration kBackoffMax = 2s;
constexpr Duration kBurstDuration = 100ms;  // The idle time for which the budget accumulates.

// The state of one attempt, for libcurl's callbacks.
struct Transfer {
  CURL* handle;
  Bytes upload;
  std::function<bool()> should_continue;
  std::size_t sent_bytes = 0;
  Buffer download;
};

std::size_t read_upload(char* data, std::size_t /*item_bytes*/, std::size_t size, void* user_data) {
  auto& transfer = *static_cast<Transfer*>(user_data);
  const Bytes rest = transfer.upload.subspan(transfer.sent_bytes);
  size = std::min(size, rest.size());
  std::copy_n(rest.data(), size, reinterpret_cast<std::byte*>(data));
  transfer.sent_bytes += size;
  return size;
}

// libcurl repeats a request if the server has closed an idle connection.
int seek_upload(void* user_data, curl_off_t offset, int /*origin*/) {
  static_cast<Transfer*>(user_data)->sent_bytes = offset;
  return CURL_SEEKFUNC_OK;
}

std::size_t write_download(char* data, std::size_t /*item_bytes*/, std::size_t size,
                           void* user_data) {
  auto& transfer = *static_cast<Transfer*>(user_data);
  curl_off_t content_bytes = 0;
  curl_easy_getinfo(transfer.handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_bytes);
  const std::size_t total_bytes = std::max<std::size_t>(std::max<curl_off_t>(content_bytes, 0),
                                                        transfer.download.size() + size);
  if (total_bytes > kObjectBytesMax) return 0;
  if (transfer.download.empty()) transfer.download.reserve(total_bytes);
  const Bytes bytes = std::as_bytes(std::span{data, size});
  transfer.download.insert(transfer.download.end(), bytes.begin(), bytes.end());
  return size;
}

int check_progress(void* user_data, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return !static_cast<Transfer*>(user_data)->should_continue();
}

std::string encode_percent(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded{
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free};
  return encoded.get();
}

std::string_view view_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string parse_error_code(Bytes body) {
  constexpr std::size_t kCodeBytesMax = 64;
  std::string code = parse_s3_document(view_text(body)).value_or(S3Document{}).error_code;
  std::erase_if(code, [](char character) { return !absl::ascii_isalnum(character); });
  return code.substr(0, kCodeBytesMax);
}

void configure_connection(CURL* handle, const S3Options& options) {
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, options.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, options.secret_access_key.c_str());
  if (!options.ca_file.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, options.ca_file.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kStallBytesPerSecond);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, read_upload);
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, seek_upload);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, write_download);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_progress);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
}

}  // namespace

struct S3Client::Request {
  const char* method;
  std::string key;  // Empty for the bucket.
  // libcurl before 8.3 signs it as it is, so its parameters must be sorted and percent-encoded.
  std::string query;
  Bytes body;
};

struct S3Client::Response {
  long status = 0;   // Zero if the response is incomplete.
  std::string code;  // That of S3, or else libcurl's message.
  Buffer body;

  bool is_success() const { return status / 100 == 2; }
  bool is_full() const {
    return status == 507 || absl::StrContains(code, "Quota") || absl::StrContains(code, "Full");
  }
  bool is_throttled() const { return status == 429 || absl::StartsWith(code, "SlowDown"); }
  bool is_transient() const {
    return !is_full() &&
           (status == 0 || status >= 500 || is_throttled() || code == "RequestTimeout");
  }
};

struct S3Client::Connection {
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(), curl_easy_cleanup};
};

S3Client::S3Client(S3Options options, BucketMonitor& monitor)
    : options_(std::move(options)), monitor_(monitor) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

S3Client::~S3Client() = default;

void S3Client::put_object(const std::string& key, Bytes contents, const std::stop_token& stop) {
  pace_transfer(contents.size(), stop);
  send_with_retries({.method = "PUT", .key = key, .body = contents}, stop);
}

std::optional<Buffer> S3Client::get_object(const std::string& key, const std::stop_token& stop) {
  Response response = send_with_retries({"GET", key}, stop);
  if (!response.is_success()) return std::nullopt;
  pace_transfer(response.body.size(), stop);
  return std::move(response.body);
}

void S3Client::delete_object(const std::string& key, const std::stop_token& stop) {
  send_with_retries({"DELETE", key}, stop);
}

std::vector<std::string> S3Client::list_keys(const std::string& prefix,
                                             const std::stop_token& stop) {
  const std::string full_prefix = options_.prefix + prefix;
  std::vector<std::string> keys;
  for (std::string token;;) {
    const std::string query =
        (token.empty() ? "" : "continuation-token=" + encode_percent(token) + "&") +
        "list-type=2&prefix=" + encode_percent(full_prefix);
    const std::optional<S3Document> page =
        parse_s3_document(view_text(send_with_retries({"GET", "", query}, stop).body));
    // A deletion would take a listing that ends early for the absence of other backups.
    if (!page || page->root_name != "ListBucketResult" ||
        (page->is_truncated &&
         (page->continuation_token.empty() || page->continuation_token == token))) {
      const std::string error = "the S3 server's answer to ListObjectsV2 is invalid";
      monitor_.record_failure({api::BucketState::kUnreachable, error}, 0, BootClock::now());
      throw Error(StatusCode::kUnavailable, error);
    }
    for (const std::string& key : page->keys)
      if (key.starts_with(full_prefix)) keys.push_back(key.substr(options_.prefix.size()));
    if (!page->is_truncated) return keys;
    token = page->continuation_token;
  }
}

S3Client::Response S3Client::send_with_retries(const Request& request,
                                               const std::stop_token& stop) {
  const TimePoint deadline = BootClock::now() + options_.retry_timeout;
  for (Duration backoff = kBackoffMin;; backoff = std::min(2 * backoff, kBackoffMax)) {
    Response response = stop.stop_requested() ? Response{} : send_once(request, stop);
    if (stop.stop_requested()) throw Error(StatusCode::kUnavailable, "the request is cancelled");
    const TimePoint now = BootClock::now();
    if (response.is_success() || (request.body.empty() && response.code == "NoSuchKey")) {
      monitor_.record_success(request.body.size());
      return response;
    }
    const std::string error =
        response.status == 0 ? fmt::format("the S3 server did not answer a {} request ({})",
                                           request.method, response.code)
                             : fmt::format("the S3 server refused a {} request with HTTP {} {}",
                                           request.method, response.status, response.code);
    using enum api::BucketState;
    if (response.is_throttled()) {
      monitor_.record_delay(error, now);
    } else {
      monitor_.record_failure({response.is_full() ? kFull : kUnreachable, error},
                              request.body.size(), now);
    }
    if (!response.is_transient() || now + backoff > deadline)
      throw Error(response.is_full() ? StatusCode::kNoSpace : StatusCode::kUnavailable, error);
    sleep_unless_stopped(backoff, stop);
  }
}

S3Client::Response S3Client::send_once(const Request& request, const std::stop_token& stop) {
  std::unique_ptr<Connection> connection;
  if (const std::lock_guard lock(mutex_); !idle_connections_.empty()) {
    connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
  }
  if (!connection) {
    connection = std::make_unique<Connection>();
    configure_connection(connection->handle.get(), options_);
  }
  CURL* handle = connection->handle.get();
  const std::string url =
      options_.url + "/" +
      (request.key.empty() ? "?" + request.query : options_.prefix + request.key);
  // The server checks the body against it. libcurl before 8.0 would sign an empty body.
  const std::string checksum_header =
      "x-amz-content-sha256: " +
      security::format_hex(security::compute_sha256(view_text(request.body)));
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{
      curl_slist_append(nullptr, checksum_header.c_str()), curl_slist_free_all};
  const auto should_continue = [&, slow_time = BootClock::now() + options_.slow_timeout] {
    if (const TimePoint now = BootClock::now(); now > slow_time) {
      monitor_.record_delay(fmt::format("a {} request took more than {}", request.method,
                                        config::format_duration(options_.slow_timeout)),
                            now);
    }
    return !stop.stop_requested();
  };
  Transfer transfer{handle, request.body, should_continue};
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_UPLOAD, long{!request.body.empty()});
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  for (const CURLoption option :
       {CURLOPT_READDATA, CURLOPT_SEEKDATA, CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA})
    curl_easy_setopt(handle, option, &transfer);

  const CURLcode result = curl_easy_perform(handle);
  if (result != CURLE_OK) return {.code = curl_easy_strerror(result)};
  Response response{.body = std::move(transfer.download)};
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  if (!response.is_success()) response.code = parse_error_code(response.body);
  const std::lock_guard lock(mutex_);
  idle_connections_.push_back(std::move(connection));
  return response;
}

void S3Client::pace_transfer(std::size_t byte_count, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const TimePoint now = BootClock::now();
  const TimePoint start_time = std::max(next_transfer_time_, now - kBurstDuration);
  next_transfer_time_ =
      start_time + Duration{byte_count * (1s / Duration{1}) / options_.bytes_per_second_max};
  lock.unlock();
  if (start_time > now) sleep_unless_stopped(start_time - now, stop);
}

}  // namespace keel::backup
