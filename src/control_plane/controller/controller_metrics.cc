#include "control_plane/controller/controller_metrics.h"

#include <absl/cleanup/cleanup.h>
#include <prometheus/counter.h>
#include <prometheus/histogram.h>

#include "control_plane/controller/control_plane_status.h"
#include "control_plane/controller/logic/monitoring/maintained_stripes.h"
#include "control_plane/http/server.h"

namespace keel::controller {
namespace {

using metrics::add_label;
using metrics::Labels;
using metrics::MetricSet;

void add_tier_metrics(MetricSet& metrics, const TierActivity& tier, const Labels& labels) {
  metrics.add_gauge("keel_tier_active_volumes", "Volumes with requests.", tier.volume_count,
                    labels);
  metrics.add_gauge("keel_tier_iops", "Completed requests.", tier.iops, labels);
  metrics.add_gauge("keel_tier_bytes_per_second", "Data of completed requests.",
                    tier.bytes_per_second, labels);
  metrics.add_gauge("keel_tier_busy_per_second", "Requests refused as busy.", tier.busy_per_second,
                    labels);
  for (const api::Promise promise : api::kPromises) {
    metrics.add_gauge("keel_tier_volumes_missing_promise",
                      "Volumes that `keel top` shows as missing the promise.",
                      tier.missing_volume_counts.at(to_integer(promise)),
                      add_label(labels, "promise", to_string(promise)));
  }
}

void add_health_metrics(MetricSet& metrics, const api::ClusterStatus& status) {
  metrics.add_gauge("keel_cluster_healthy", "1 if `keel cluster status` reports no problem.",
                    status.is_healthy);
  metrics.add_gauge("keel_cluster_volumes", "All volumes.", status.volume_count);
  metrics.add_gauge("keel_cluster_attached_volumes", "Volumes that a client holds.",
                    status.attached_volume_count);
  metrics.add_gauge("keel_cluster_stripes", "All stripes.", status.stripe_count);
  metrics.add_gauge("keel_cluster_unconfirmed_stripes",
                    "Stripes with a restarted member that no holder has checked.",
                    status.unconfirmed_stripe_count);
  metrics.add_gauge("keel_cluster_degraded_stripes", "Stripes that lack a current member.",
                    status.degraded_stripe_count);
  metrics.add_gauge("keel_cluster_unavailable_stripes", "Stripes that cannot serve I/O.",
                    status.unavailable_stripe_count);
  metrics.add_gauge("keel_cluster_rebuilding_stripes", "Stripes that are filling a replacement.",
                    status.replacement_count);
  metrics.add_gauge("keel_cluster_moving_members", "Members that move to another store.",
                    status.moving_member_count);
  metrics.add_gauge("keel_cluster_recovery_remaining_bytes", "An estimate of what must be copied.",
                    status.recovery.remaining_bytes);
}

void add_capacity_metrics(MetricSet& metrics, const api::ClusterStatus& status) {
  metrics.add_gauge("keel_cluster_overloaded_shards",
                    "Shards with more reserved demand than they serve.",
                    status.overloaded_shard_count);
  metrics.add_gauge("keel_cluster_reserved_iops", "The sum of all reservations.",
                    status.reserved_iops);
  metrics.add_gauge("keel_cluster_reservable_iops", "The sum that admission would accept.",
                    status.reservable_iops);
  metrics.add_gauge("keel_cluster_three_copy_reservable_iops",
                    "The sum that admission would accept if further volumes had three copies.",
                    status.three_copy_reservable_iops);
  metrics.add_gauge("keel_cluster_capacity_bytes", "The space of the active nodes that are up.",
                    status.capacity_bytes);
  metrics.add_gauge("keel_cluster_booked_bytes", "The space that admission has booked on them.",
                    status.booked_bytes);
}

void add_etcd_metrics(MetricSet& metrics, const std::vector<EtcdMemberHealth>& members) {
  for (const EtcdMemberHealth& member : members) {
    const Labels labels{{"member", member.name}};
    metrics.add_gauge("keel_etcd_member_up", "1 if the member answers and has a leader.",
                      !member.error, labels);
    metrics.add_gauge("keel_etcd_database_bytes", "What counts toward the member's quota.",
                      member.database_bytes, labels);
  }
  metrics.add_gauge("keel_etcd_no_space", "1 while etcd has the alarm NOSPACE.",
                    std::ranges::any_of(members, &EtcdMemberHealth::reports_no_space));
}

void add_cluster_metrics(MetricSet& metrics, Database& database, const Context& context) {
  for (const auto& [name, entry] : database.get_controllers().get_entries()) {
    metrics.add_gauge(
        "keel_cluster_controller_healthy",
        "0 if the controller is down, lacks a cluster key or cannot write its backup.",
        !entry.is_down(context) && entry.heartbeat.problems.empty(), {{"controller", name}});
  }
  const api::ClusterStatus status = get_status_with_control_plane(database, context);
  add_health_metrics(metrics, status);
  metrics.add_gauge("keel_cluster_feature_level", "Raised by `keel cluster upgrade`.",
                    status.feature_level);
  metrics.add_gauge("keel_cluster_maintained_stripes",
                    "Degraded stripes that lack only a member in maintenance.",
                    count_maintained_stripes(context));
  add_capacity_metrics(metrics, status);
  for (const auto& [name, node] : context.state.get_nodes()) {
    if (node.record.state == api::NodeState::kRemoved) continue;
    metrics.add_gauge("keel_cluster_node_up", "0 if the node has been silent for node_timeout.",
                      !context.is_down(node),
                      add_label({{"node", name}}, "state", to_string(node.record.state)));
  }
}

double read_validity_seconds(const TlsFiles& tls) try {
  const security::TlsContext context = http::load_tls_context(tls.certificate_file, tls.key_file);
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr,
                 X509_get0_notAfter(SSL_CTX_get0_certificate(context.get())));
  return (days * 24h + seconds * 1s) / 1.0s;
} catch (const Error&) {
  return 0;
}

}  // namespace

std::vector<Route> ControllerMetrics::measure_routes(std::vector<Route> routes) {
  const prometheus::Histogram::BucketBoundaries bucket_seconds{0.002, 0.01, 0.05, 0.25, 1, 2.5};
  auto& durations = prometheus::BuildHistogram()
                        .Name("keel_controller_request_duration_seconds")
                        .Help("The time to answer an authorized and admitted request.")
                        .Register(registry_);
  auto& errors = prometheus::BuildCounter()
                     .Name("keel_controller_request_errors_total")
                     .Help("Authorized and admitted requests that failed.")
                     .Register(registry_);
  for (Route& route : routes) {
    prometheus::Histogram& duration = durations.Add({{"path", route.path}}, bucket_seconds);
    route.handle_request = [&duration, &errors, handle_request = std::move(route.handle_request)](
                               const ApiRequest& request) {
      const absl::Cleanup record_duration = [&duration, start_time = BootClock::now()] {
        duration.Observe(metrics::to_seconds(BootClock::now() - start_time));
      };
      try {
        return handle_request(request);
      } catch (const Error& error) {
        errors.Add({{"code", std::string{to_string(error.get_code())}}}).Increment();
        throw;
      }
    };
  }
  return routes;
}

void ControllerMetrics::collect_metrics(const std::string& controller_name,
                                        MetricSet& metrics) const {
  metrics.add_families(registry_.Collect());
  metrics.add_counter("keel_controller_confinements_total",
                      "Leases confined for exceeding their caps.", api_.get_confinement_count());
  if (!tls_.certificate_file.empty()) {
    metrics.add_gauge("keel_controller_certificate_validity_seconds",
                      "Time until certificate_file expires.", read_validity_seconds(tls_));
  }
  add_etcd_metrics(metrics, database_.get_etcd_monitor().get_members());
  bool has_database = true;
  bool is_leader = false;
  try {
    database_.read_recent_state([&](const Context& context) {
      for (const auto& [name, tier] : api_.get_activity().describe_tiers(context))
        add_tier_metrics(metrics, tier, {{"tier", name}});
      is_leader = context.state.get_leader() && context.state.get_leader()->name == controller_name;
      if (is_leader) add_cluster_metrics(metrics, database_, context);
    });
  } catch (const Error&) {
    has_database = false;
  }
  metrics.add_gauge("keel_controller_database_up",
                    "1 if the controller can read its records in etcd.", has_database);
  metrics.add_gauge("keel_controller_leader", "1 on the controller that repairs.", is_leader);
}

}  // namespace keel::controller
