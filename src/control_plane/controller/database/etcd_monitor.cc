#include "control_plane/controller/database/etcd_monitor.h"

#include <future>
#include <nlohmann/json.hpp>

#include "keel/status.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;

Json call_etcd(api::HttpClient& client, const char* path) {
  const api::HttpResponse response = client.send_request({"POST", path, "{}"});
  if (response.status != 200) throw Error(StatusCode::kUnavailable, response.body.substr(0, 200));
  return Json::parse(response.body);
}

EtcdMemberHealth probe_member(const std::string& name, api::HttpClient& client) try {
  const Json status = call_etcd(client, "/v3/maintenance/status");
  EtcdMemberHealth health{.name = name, .database_bytes = std::stoull(status.value("dbSize", "0"))};
  // These are the alarms of all members, and this member's lack of a leader.
  for (const std::string& error : status.value("errors", std::vector<std::string>{})) {
    if (error.find("NOSPACE") != std::string::npos) {
      health.reports_no_space = true;
    } else {
      health.error = error;
    }
  }
  return health;
} catch (const std::exception& error) {
  return {name, error.what()};
}

}  // namespace

EtcdMonitor::EtcdMonitor(const std::vector<std::string>& urls, const TlsFiles& tls)
    : tls_(tls), cluster_client_(make_etcd_http_options(urls, tls)) {}

void EtcdMonitor::update_member_urls() try {
  const Json reply = call_etcd(cluster_client_, "/v3/cluster/member/list");
  std::map<std::string, std::string> urls;
  for (const Json& member : reply.at("members")) {
    urls[member.value("name", member.value("/peerURLs/0"_json_pointer, ""))] =
        member.value("/clientURLs/0"_json_pointer, "");
  }
  member_urls_ = std::move(urls);
} catch (const std::exception&) {
  // The previous list stays, and the next call asks another member.
}

void EtcdMonitor::probe_members() {
  update_member_urls();
  std::vector<EtcdMemberHealth> members;
  std::vector<std::future<EtcdMemberHealth>> probes;
  for (const auto& [name, url] : member_urls_) {
    try {
      if (url.empty())
        throw Error(StatusCode::kUnavailable, "it has not started since it was added");
      auto& client =
          member_clients_.try_emplace(url, make_etcd_http_options({url}, tls_)).first->second;
      probes.push_back(std::async(std::launch::async, probe_member, name, std::ref(client)));
    } catch (const Error& error) {
      members.push_back({name, error.what()});
    }
  }
  for (auto& probe : probes) members.push_back(probe.get());
  const std::scoped_lock lock(mutex_);
  members_ = std::move(members);
}

std::vector<EtcdMemberHealth> EtcdMonitor::get_members() const {
  const std::scoped_lock lock(mutex_);
  return members_;
}

}  // namespace keel::controller
