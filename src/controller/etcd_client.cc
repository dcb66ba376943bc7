#include "controller/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "keel/status.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;

// The leader writes every second, so a watch that is silent for longer is on a member that has been
// cut off or paused.
constexpr Duration kTimeout = 2s;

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

EtcdEntry read_entry(const Json& object) {
  return {read_bytes(object, "key"), read_bytes(object, "value"),
          Revision{read_integer(object, "mod_revision")}, read_integer(object, "version")};
}

const Json& get_array(const Json& object, const char* key) {
  static const Json kEmpty = Json::array();
  return object.contains(key) ? object[key] : kEmpty;
}

Revision read_header_revision(const Json& response) {
  return Revision{read_integer(response.at("header"), "revision")};
}

auto parse_response(std::string_view body, const auto& read) {
  try {
    return read(Json::parse(body));
  } catch (const Json::exception& error) {
    reject_response(error.what());
  }
}

// Returns the events of one message of a watch, or nothing if etcd has cancelled the watch.
std::optional<std::vector<EtcdEntry>> read_events(const Json& message) {
  std::vector<EtcdEntry> entries;
  // A message without a result reports a transport error, and the stream then ends.
  if (!message.contains("result")) return entries;
  const Json& result = message["result"];
  if (result.value("canceled", false) || result.contains("compact_revision")) return std::nullopt;
  for (const Json& event : get_array(result, "events")) {
    entries.push_back(read_entry(event.at("kv")));
    if (event.value("type", "PUT") == "DELETE") entries.back().value.reset();
  }
  return entries;
}

// etcd never splits a revision between messages.
bool deliver_message(std::string_view line,
                     const std::function<bool(std::span<const EtcdEntry>)>& on_revision) {
  const auto entries = parse_response(line, read_events);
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

control::HttpClientOptions make_http_options(const std::vector<std::string>& urls,
                                             const TlsFiles& tls) {
  return {.urls = urls,
          .ca_file = tls.ca_file,
          .timeout = kTimeout,
          .certificate_file = tls.certificate_file,
          .key_file = tls.key_file};
}

}  // namespace

EtcdClient::EtcdClient(const std::vector<std::string>& urls, const TlsFiles& tls)
    : requests_(make_http_options(urls, tls)), watches_(make_http_options(urls, tls)) {}

EtcdRange EtcdClient::read_range(const std::string& key, const std::string& end_key,
                                 std::uint32_t limit, Revision revision) {
  const Json request{{"key", absl::Base64Escape(key)},
                     {"range_end", absl::Base64Escape(end_key)},
                     {"limit", limit},
                     {"revision", to_integer(revision)}};
  const std::string body =
      send_request("/v3/kv/range", request.dump(), requests_.get_server_count());
  return parse_response(body, [](const Json& response) {
    EtcdRange range{read_header_revision(response), {}, response.value("more", false)};
    for (const Json& entry : get_array(response, "kvs")) range.entries.push_back(read_entry(entry));
    return range;
  });
}

std::optional<Revision> EtcdClient::commit_writes(std::span<const EtcdWrite> writes) {
  Json request;
  for (const EtcdWrite& write : writes) {
    const std::string key = absl::Base64Escape(write.key);
    if (write.expected_revision) {
      request["compare"].push_back({{"key", key},
                                    {"target", "MOD"},
                                    {"result", "EQUAL"},
                                    {"mod_revision", to_integer(*write.expected_revision)}});
    }
    Json& operation = request["success"].emplace_back();
    if (write.value) {
      operation["request_put"] = {{"key", key}, {"value", absl::Base64Escape(*write.value)}};
    } else {
      operation["request_delete_range"]["key"] = key;
    }
  }
  return parse_response(send_request("/v3/kv/txn", request.dump(), 1), [](const Json& response) {
    const Revision revision = read_header_revision(response);
    return response.value("succeeded", false) ? std::optional{revision} : std::nullopt;
  });
}

EtcdClient::WatchEnd EtcdClient::watch_range(
    const std::string& key, const std::string& end_key, Revision first_revision,
    const std::function<bool(std::span<const EtcdEntry>)>& on_revision) {
  Json request;
  request["create_request"] = {{"key", absl::Base64Escape(key)},
                               {"range_end", absl::Base64Escape(end_key)},
                               {"start_revision", to_integer(first_revision)}};
  std::string line;
  bool is_rejected = false;
  std::exception_ptr exception;  // It must not unwind through httplib.
  const auto on_data = [&](std::string_view data) {
    try {
      for (std::size_t end; !is_rejected && (end = data.find('\n')) != data.npos;) {
        is_rejected = !deliver_message(line.append(data.substr(0, end)), on_revision);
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
  return is_rejected ? WatchEnd::kRejected : WatchEnd::kInterrupted;
}

void EtcdClient::compact_history(Revision revision) {
  send_request("/v3/kv/compaction", Json{{"revision", to_integer(revision)}}.dump(), 1);
}

void EtcdClient::cancel_calls() {
  requests_.cancel_requests();
  watches_.cancel_requests();
}

std::string EtcdClient::send_request(const std::string& path, std::string body,
                                     std::size_t attempt_count) {
  const control::HttpRequest request{"POST", path, std::move(body)};
  control::HttpResponse response = requests_.send_request(request);
  while (response.is_server_failure() && --attempt_count > 0)
    response = requests_.send_request(request);
  if (response.status != 200) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("etcd at {} failed: {:.200}", response.url, response.body));
  }
  return std::move(response.body);
}

}  // namespace keel::controller
