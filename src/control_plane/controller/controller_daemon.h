#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/endpoint.h"
#include "control_plane/controller/database/etcd_client.h"
#include "control_plane/controller/logic/state/policy.h"
#include "control_plane/metrics/metrics_config.h"
#include "data_plane/wire/capability.h"

namespace keel::controller {

// The TOML file, with the defaults of the optional keys:
//
//   listen = "10.0.0.1:7400"                 # required
//   etcd_urls = ["https://10.0.0.1:2379"]    # required
//   certificate_file = "tls.pem"             # required unless `listen` is a loopback address
//   key_file = "tls.key"                     # paths are relative to this file
//   ca_file = "ca.pem"                       # the default is the system's authorities
//   etcd_certificate_file, etcd_key_file, etcd_ca_file  # the defaults are the three above
//   url = "https://<listen>"                 # its own, with a host that its certificate names
//   tokens_file = "tokens.toml"              # required; see Authenticator
//   cluster_keys_file = "cluster.keys"       # required; see security::ClusterKeys
//   audit_log = "audit.log"                  # the default is the daemon's log
//   backup_directory = "backup"              # the default is beside audit_log, or else this file
//   cluster_secret_file = "cluster_secret"   # required; the same on all controllers
//   name = "<host name>:<port>"              # unique among the controllers
//   etcd_prefix = "/keel/"
//   metrics_listen = "127.0.0.1:7401"        # default: no metrics
//   compaction_interval = "1m"
//   space_overcommit = 1.0                   # inf disables the check
//   default_tier = "standard"
//   tenants_override_rates = false
//   node_timeout = "5s"
//   replacement_timeout = "10m"
//   holder_timeout = "30s"
//   spread_clones = true
//   rebalance = true
//   rebalance_delay = "10s"
//   rebuilds_per_store = 16
//   recovery_reservation_percent = 5
//   recovery_limit_percent = 25
//   recovery_limit_min = "0MiB/s"
//
//   [[tiers]]                                # adds a tier, or replaces a default one
//   name = "archive"
//   reservation_iops = 0
//   limit_iops = 500
//   limit_bandwidth = "50MiB"
//   weight = 1
//   p99_budget = "20ms"
struct ControllerConfig {
  Endpoint listen;  // Port 0 picks a free port.
  std::vector<std::string> etcd_urls;
  TlsFiles tls;
  TlsFiles etcd_tls;
  std::string url;
  std::filesystem::path tokens_file;
  std::filesystem::path cluster_keys_file;
  std::filesystem::path audit_log;
  std::filesystem::path backup_directory;
  wire::ClusterSecret cluster_secret{};
  std::string name;
  std::string etcd_prefix = "/keel/";
  // etcd keeps between one and two intervals of history.
  Duration compaction_interval = 1min;
  std::optional<metrics::MetricsConfig> metrics_config;
  Policy policy;
};

// Throws Error with kInvalidArgument.
ControllerConfig load_controller_config(const std::filesystem::path& path);

// Serves the control API from construction to destruction. It starts without etcd, and answers
// kUnavailable until etcd is reachable. Throws Error if it cannot listen.
class ControllerDaemon {
 public:
  explicit ControllerDaemon(const ControllerConfig& config);
  ~ControllerDaemon();

  // Returns the base URL of the API, such as "https://10.0.0.1:7400".
  std::string get_url() const;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace keel::controller
