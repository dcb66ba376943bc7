#include "control_plane/controller/database/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>

#include "control_plane/api/volume.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;

// The leader writes every second, so a watch that is silent for longer is on a member that has been
// cut off or paused.
constexpr Duration kTimeout = 2s;

// The gateway of some versions, such as 3.4.16, refuses a reply above 4 MiB.
bool reports_oversized_message(std::string_view text) {
  return text.find("larger than max") != text.npos;
}

[[noreturn]] void reject_response(std::string_view reason) {
  throw Error(StatusCode::kUnavailable, fmt::format("unexpected reply from etcd: {:.200}", reason));
}

// The gateway omits fields that have their default value, and sends 64-bit integers as strings.
std::uint64_t read_integer(const Json& object, const char* key) {
  std::uint64_t value = 0;
  if (!absl::SimpleAtoi(object.value(key, "0"), &value)) reject_response(key);
  return value;
}

std::string read_bytes(const Json& object, const char* key) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(key, ""), &bytes)) reject_response(key);
  return bytes;
}

Revision read_revision(const Json& object, const char* key, Revision base_revision) {
  return Revision{read_integer(object, key) + to_integer(base_revision)};
}

EtcdEntry read_entry(const Json& object, Revision base_revision) {
  return {read_bytes(object, "key"), read_bytes(object, "value"),
          read_revision(object, "mod_revision", base_revision), read_integer(object, "version")};
}

const Json& get_array(const Json& object, const char* key) {
  static const Json kEmpty = Json::array();
  return object.contains(key) ? object[key] : kEmpty;
}

Revision read_header_revision(const Json& response, Revision base_revision) {
  return read_revision(response.at("header"), "revision", base_revision);
}

auto parse_response(std::string_view body, const auto& read) {
  try {
    return read(Json::parse(body));
  } catch (const Json::exception& error) {
    reject_response(error.what());
  }
}

// Returns the events of one message of a watch, or nothing if etcd has cancelled the watch.
std::optional<std::vector<EtcdEntry>> read_events(Revision base_revision, const Json& message) {
  std::vector<EtcdEntry> entries;
  // A message without a result reports a transport error, and the stream then ends.
  if (!message.contains("result"))
    return reports_oversized_message(message.dump()) ? std::nullopt : std::optional{entries};
  const Json& result = message["result"];
  if (result.value("canceled", false) || result.contains("compact_revision")) return std::nullopt;
  for (const Json& event : get_array(result, "events")) {
    entries.push_back(read_entry(event.at("kv"), base_revision));
    if (event.value("type", "PUT") == "DELETE") entries.back().value.reset();
  }
  return entries;
}

// etcd never splits a revision between messages.
bool deliver_message(std::string_view line, Revision base_revision,
                     const std::function<bool(std::span<const EtcdEntry>)>& on_revision) {
  const auto entries = parse_response(line, std::bind_front(read_events, base_revision));
  if (!entries) return false;
  for (auto first = entries->begin(); first != entries->end();) {
    const auto end = std::find_if(first, entries->end(), [&](const EtcdEntry& entry) {
      return entry.revision != first->revision;
    });
    if (!on_revision({first, end})) return false;
    first = end;
  }
  return true;
}

}  // namespace

api::HttpClientOptions make_etcd_http_options(const std::vector<std::string>& urls,
                                              const TlsFiles& tls) {
  return {.urls = urls,
          .ca_file = tls.ca_file,
          .timeout = kTimeout,
          .certificate_file = tls.certificate_file,
          .key_file = tls.key_file};
}

std::string get_end_key(std::string prefix) {
  api::validate_name("etcd_prefix", prefix);
  ++prefix.back();  // UTF-8 has no byte 0xff.
  return prefix;
}

EtcdClient::EtcdClient(const std::vector<std::string>& urls, const TlsFiles& tls)
    : requests_(make_etcd_http_options(urls, tls)), watches_(make_etcd_http_options(urls, tls)) {}

EtcdRange EtcdClient::read_range(const std::string& key, const std::string& end_key,
                                 std::uint32_t limit, Revision revision) {
  const Json request{{"key", absl::Base64Escape(key)},
                     {"range_end", absl::Base64Escape(end_key)},
                     {"limit", limit},
                     {"revision", get_etcd_revision(revision)}};
  const std::string body =
      send_request("/v3/kv/range", request.dump(), requests_.get_server_count());
  return parse_response(body, [this](const Json& response) {
    EtcdRange range{
        read_header_revision(response, base_revision_), {}, response.value("more", false)};
    for (const Json& entry : get_array(response, "kvs"))
      range.entries.push_back(read_entry(entry, base_revision_));
    return range;
  });
}

Revision EtcdClient::read_prefix(const std::string& prefix,
                                 const std::function<void(const EtcdEntry&)>& on_entry) {
  const std::string end_key = get_end_key(prefix);
  // etcd limits a page by keys and not by bytes, and counts all remaining keys for each page.
  std::uint32_t page_key_count = 1000;
  const auto read_page = [&](const std::string& key, Revision page_revision) {
    for (;; page_key_count /= 2) {
      try {
        return read_range(key, end_key, page_key_count, page_revision);
      } catch (const Error& error) {
        if (page_key_count == 1 || !reports_oversized_message(error.what())) throw;
      }
    }
  };
  EtcdRange page = read_page(prefix, Revision{});
  const Revision revision = page.revision;
  while (true) {
    // etcd prepares the next page while this one is processed.
    std::future<EtcdRange> next_page;
    if (page.has_more && !page.entries.empty()) {
      next_page =
          std::async(std::launch::async, read_page, page.entries.back().key + '\0', revision);
    }
    std::ranges::for_each(page.entries, on_entry);
    if (!next_page.valid()) return revision;
    page = next_page.get();
  }
}

std::optional<Revision> EtcdClient::commit_writes(std::span<const EtcdWrite> writes) {
  Json request;
  for (const EtcdWrite& write : writes) {
    const std::string key = absl::Base64Escape(write.key);
    if (write.expected_revision) {
      request["compare"].push_back({{"key", key},
                                    {"target", "MOD"},
                                    {"result", "EQUAL"},
                                    {"mod_revision", get_etcd_revision(*write.expected_revision)}});
    }
    if (write.is_condition) continue;
    Json& operation = request["success"].emplace_back();
    if (write.value) {
      operation["request_put"] = {{"key", key}, {"value", absl::Base64Escape(*write.value)}};
    } else {
      operation["request_delete_range"]["key"] = key;
    }
  }
  return parse_response(
      send_request("/v3/kv/txn", request.dump(), 1), [this](const Json& response) {
        const Revision revision = read_header_revision(response, base_revision_);
        return response.value("succeeded", false) ? std::optional{revision} : std::nullopt;
      });
}

EtcdClient::WatchEnd EtcdClient::watch_range(
    const std::string& key, const std::string& end_key, Revision first_revision,
    const std::function<bool(std::span<const EtcdEntry>)>& on_revision) {
  Json request;
  request["create_request"] = {{"key", absl::Base64Escape(key)},
                               {"range_end", absl::Base64Escape(end_key)},
                               {"start_revision", get_etcd_revision(first_revision)}};
  std::string line;
  bool is_rejected = false;
  std::exception_ptr exception;  // on_data must not throw.
  const auto on_data = [&](std::string_view data) {
    try {
      for (std::size_t end; !is_rejected && (end = data.find('\n')) != data.npos;) {
        is_rejected =
            !deliver_message(line.append(data.substr(0, end)), base_revision_, on_revision);
        line.clear();
        data.remove_prefix(end + 1);
      }
      line.append(data);
    } catch (...) {
      exception = std::current_exception();
    }
    return !is_rejected && !exception;
  };
  watches_.send_request({"POST", "/v3/watch", request.dump(), {}, on_data});
  if (exception) std::rethrow_exception(exception);
  // The gateway ends an error without a newline.
  is_rejected |= reports_oversized_message(line);
  return is_rejected ? WatchEnd::kRejected : WatchEnd::kInterrupted;
}

void EtcdClient::compact_history(Revision revision) {
  send_request("/v3/kv/compaction", Json{{"revision", get_etcd_revision(revision)}}.dump(), 1);
}

void EtcdClient::cancel_calls() {
  requests_.cancel_requests();
  watches_.cancel_requests();
}

std::uint64_t EtcdClient::get_etcd_revision(Revision revision) const {
  return revision == Revision{} ? 0 : to_integer(revision) - to_integer(base_revision_.load());
}

std::string EtcdClient::send_request(const std::string& path, std::string body,
                                     std::size_t attempt_count) {
  const api::HttpRequest request{"POST", path, std::move(body)};
  api::HttpResponse response = requests_.send_request(request);
  while (response.is_server_failure() && --attempt_count > 0)
    response = requests_.send_request(request);
  if (response.status != 200) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("etcd at {} failed: {:.200}", response.url, response.body));
  }
  return std::move(response.body);
}

}  // namespace keel::controller
