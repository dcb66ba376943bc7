#include <absl/algorithm/container.h>

#include <set>

#include "common/config/table.h"
#include "control_plane/controller/controller_daemon.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "control_plane/metrics/metrics_config.h"
#include "data_plane/wire/cluster_secret.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

Duration read_interval(const config::Table& table, std::string_view key, Duration fallback) {
  const Duration duration = table.get_duration(key, fallback);
  if (duration < 100ms) table.reject_value(key, "expected at least 100ms");
  return duration;
}

api::Tier read_tier(const config::Table& table) {
  api::Tier tier{
      .name = table.get_string("name"),
      .qos = {.reservation_iops = table.get_integer("reservation_iops", 0, qos::kLimitIopsMax),
              .limit_iops = table.get_integer("limit_iops", 1, qos::kLimitIopsMax),
              .limit_bytes_per_second = table.get_bandwidth("limit_bandwidth"),
              .weight = table.get_integer("weight", 1, qos::kWeightMax, 1)},
      .p99_budget_us = static_cast<std::uint64_t>(table.get_duration("p99_budget") / 1us),
      .copy_count = static_cast<std::uint32_t>(
          table.get_integer("copies", kCopyCountMin, kCopyCountMax, kCopyCountMin))};
  try {
    api::validate_name("the name", tier.name);
    validate_qos(tier.qos);
  } catch (const Error& error) {
    table.reject_value("name", error.what());
  }
  return tier;
}

void read_tiers(const config::Table& root, Policy& policy) {
  const auto find_tier = [&](const std::string& name) {
    return absl::c_find_if(policy.tiers, [&](const api::Tier& tier) { return tier.name == name; });
  };
  std::set<std::string> names;
  for (const config::Table& table : root.get_tables("tiers")) {
    const api::Tier tier = read_tier(table);
    if (!names.insert(tier.name).second) table.reject_value("name", "another tier has this name");
    if (const auto existing = find_tier(tier.name); existing != policy.tiers.end()) {
      *existing = tier;
    } else {
      policy.tiers.push_back(tier);
    }
  }
  using enum qos::Algorithm;
  const auto algorithm = root.get_choice<qos::Algorithm>(
      "qos_algorithm",
      {{"keel", kKeel}, {"dmclock", kDmclock}, {"mclock", kMclock}, {"fifo", kFifo}}, kKeel);
  for (api::Tier& tier : policy.tiers) tier.qos.algorithm = algorithm;
  policy.default_tier = root.get_string("default_tier", policy.default_tier);
  try {
    get_tier(policy, policy.default_tier);
  } catch (const Error& error) {
    root.reject_value("default_tier", error.what());
  }
}

Policy read_policy(const config::Table& root) {
  Policy policy;
  read_tiers(root, policy);
  policy.tenants_override_rates =
      root.get_boolean("tenants_override_rates", policy.tenants_override_rates);
  policy.space_overcommit = root.get_number(
      "space_overcommit", 0.1, std::numeric_limits<double>::infinity(), policy.space_overcommit);
  policy.recovery.reservation_percent =
      root.get_integer("recovery_reservation_percent", 1, api::kRecoveryReservationPercentMax,
                       policy.recovery.reservation_percent);
  policy.recovery.limit_percent = root.get_integer(
      "recovery_limit_percent", policy.recovery.reservation_percent, 100,
      std::max(policy.recovery.limit_percent, policy.recovery.reservation_percent));
  policy.recovery.limit_min_bytes_per_second =
      root.get_bandwidth("recovery_limit_min", policy.recovery.limit_min_bytes_per_second);
  policy.node_timeout = read_interval(root, "node_timeout", policy.node_timeout);
  policy.replacement_timeout =
      read_interval(root, "replacement_timeout", policy.replacement_timeout);
  if (policy.replacement_timeout < policy.node_timeout)
    root.reject_value("replacement_timeout", "expected at least node_timeout");
  policy.holder_timeout = read_interval(root, "holder_timeout", policy.holder_timeout);
  policy.spreads_clones = root.get_boolean("spread_clones", true);
  policy.is_rebalancing = root.get_boolean("rebalance", policy.is_rebalancing);
  policy.rebalance_delay = read_interval(root, "rebalance_delay", policy.rebalance_delay);
  policy.stores_per_host =
      root.get_integer("stores_per_host", 8, 1'000'000, policy.stores_per_host);
  policy.rebuilds_per_store =
      root.get_integer("rebuilds_per_store", 1, 1024, policy.rebuilds_per_store);
  return policy;
}

TlsFiles read_tls_files(const config::Table& root, const std::string& prefix,
                        const TlsFiles& fallback) {
  TlsFiles files{root.get_path(prefix + "ca_file", fallback.ca_file),
                 root.get_path(prefix + "certificate_file", fallback.certificate_file),
                 root.get_path(prefix + "key_file", fallback.key_file)};
  if (files.certificate_file.empty() != files.key_file.empty())
    root.reject_value(prefix + "key_file", "expected both a certificate and its key, or neither");
  return files;
}

}  // namespace

ControllerConfig load_controller_config(const std::filesystem::path& path) {
  const config::Table root = config::Table::load_file(path);
  ControllerConfig config;
  config.listen = root.get_endpoint("listen");
  config.etcd_urls = root.get_strings("etcd_urls");
  if (config.etcd_urls.empty()) root.reject_value("etcd_urls", "expected at least one URL");
  for (std::string& url : config.etcd_urls)
    if (url.ends_with('/')) url.pop_back();
  config.tls = read_tls_files(root, "", {});
  config.etcd_tls = read_tls_files(root, "etcd_", config.tls);
  config.url = root.get_string("url", "");
  config.tokens_file = root.get_path("tokens_file");
  config.cluster_keys_file = root.get_path("cluster_keys_file");
  config.audit_log = root.get_path("audit_log", "");
  config.backup_directory =
      root.get_path("backup_directory",
                    (config.audit_log.empty() ? path : config.audit_log).parent_path() / "backup");
  config.cluster_secret = wire::derive_cluster_secret(root.get_secret("cluster_secret"));
  config.name = root.get_string("name", "");
  config.etcd_prefix = root.get_string("etcd_prefix", config.etcd_prefix);
  // Without the slash, one cluster's prefix could cover another's, as "/keel" covers "/keel2".
  if (!config.etcd_prefix.ends_with('/')) root.reject_value("etcd_prefix", "must end with a slash");
  config.compaction_interval =
      read_interval(root, "compaction_interval", config.compaction_interval);
  config.metrics_config = metrics::read_metrics_config(root);
  config.policy = read_policy(root);
  root.reject_unknown_keys();
  return config;
}

}  // namespace keel::controller
