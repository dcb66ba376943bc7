#pragma once

#include <map>
#include <mutex>

#include "control_plane/controller/database/etcd_client.h"

namespace keel::controller {

struct EtcdMemberHealth {
  std::string name;
  std::optional<std::string> error;  // Why it cannot serve.
  std::uint64_t database_bytes = 0;
  bool reports_no_space = false;  // Some member has raised the alarm NOSPACE.
};

// Observes every member of etcd, unlike EtcdClient, which hides the failure of one.
class EtcdMonitor {
 public:
  EtcdMonitor(const std::vector<std::string>& urls, const TlsFiles& tls);

  // Blocks for up to a few seconds. Only one thread may call it.
  void probe_members();
  // Returns the result of the last probe. Thread-safe.
  std::vector<EtcdMemberHealth> get_members() const;

 private:
  void update_member_urls();

  const TlsFiles tls_;
  api::HttpClient cluster_client_;
  std::map<std::string, std::string>
      member_urls_;  // By name. Empty for a member that has not started.
  std::map<std::string, api::HttpClient> member_clients_;  // By URL.
  mutable std::mutex mutex_;
  std::vector<EtcdMemberHealth> members_;
};

}  // namespace keel::controller
