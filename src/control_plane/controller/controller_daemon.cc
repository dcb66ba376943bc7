#include "control_plane/controller/controller_daemon.h"

#include <unistd.h>

#include <climits>

#include "common/logging/log.h"
#include "control_plane/controller/controller_metrics.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/heartbeat_loop.h"
#include "control_plane/controller/image_builder.h"
#include "control_plane/controller/leader_loop.h"
#include "control_plane/controller/repair_runner.h"
#include "control_plane/controller/routes/access_api.h"
#include "control_plane/controller/routes/api.h"
#include "control_plane/controller/routes/description_routes.h"
#include "control_plane/controller/routes/image_api.h"
#include "control_plane/controller/routes/listing_api.h"
#include "control_plane/controller/routes/restore_api.h"
#include "control_plane/controller/routes/snapshot_api.h"
#include "control_plane/controller/routes/snapshot_group_api.h"
#include "control_plane/controller/routes/volume_backup_api.h"
#include "control_plane/controller/server/http_server.h"
#include "control_plane/controller/usage_writer.h"
#include "control_plane/metrics/metrics_server.h"

namespace keel::controller {
namespace {

const ControllerConfig& validate_config(const ControllerConfig& config) {
  if (!config.name.empty()) api::validate_name("the controller's name", config.name);
  return config;
}

std::string get_default_name(const std::string& url) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  return host_name.data() + url.substr(url.rfind(':'));
}

}  // namespace

struct ControllerDaemon::Components {
  explicit Components(const ControllerConfig& controller_config)
      : config(validate_config(controller_config)) {}

  std::vector<Route> collect_routes() {
    std::vector<Route> routes = api.get_routes();
    std::ranges::move(listing_api.get_routes(), std::back_inserter(routes));
    std::ranges::move(access_api.get_routes(), std::back_inserter(routes));
    std::ranges::move(snapshot_api.get_routes(), std::back_inserter(routes));
    std::ranges::move(snapshot_group_api.get_routes(), std::back_inserter(routes));
    std::ranges::move(image_api.get_routes(), std::back_inserter(routes));
    std::ranges::move(volume_backup_api.get_routes(), std::back_inserter(routes));
    return metrics.measure_routes(add_tombstones(
        database, add_description_routes(database, restore_api.add_routes(std::move(routes)))));
  }

  const ControllerConfig config;
  SnapshotEvents snapshot_events;
  Database database{config, std::bind_front(&SnapshotEvents::record_writes, &snapshot_events)};
  Api api{database, config.policy};
  SnapshotApi snapshot_api{database, snapshot_events};
  SnapshotGroupApi snapshot_group_api{database, snapshot_events};
  ImageApi image_api{database};
  VolumeBackupApi volume_backup_api{database};
  Authenticator authenticator{database, config.tokens_file};
  AccessApi access_api{database, authenticator};
  ListingApi listing_api{database};
  RestoreApi restore_api{database};
  ControllerMetrics metrics{database, api, config.tls};
  AuditLog audit_log{config.audit_log};
  HttpServer server{
      {config.listen, std::bind_front(&Authenticator::look_up_token, &authenticator),
       config.tls.certificate_file, config.tls.key_file,
       std::bind_front(&EffectLog::wait_until_durable, &database.get_effect_log()),
       std::bind_front(&HeartbeatBacklog::add_heartbeat, &database.get_heartbeat_backlog()),
       std::bind_front(&EffectLog::get_database_id, &database.get_effect_log()),
       std::bind_front(&Database::get_cached_revision, &database)},
      collect_routes(),
      audit_log};
  const api::ControlClientOptions holder_options{
      .controller_urls = {config.url.empty() ? server.get_url() : config.url},
      .token = authenticator.get_repair_token(),
      .ca_file = config.tls.ca_file};
  RepairRunner repair_runner{holder_options};
  const std::string name = config.name.empty() ? get_default_name(server.get_url()) : config.name;
  metrics::MetricsServer metrics_server{config.metrics_config,
                                        [this](metrics::MetricSet& metric_set) {
                                          metrics.collect_metrics(name, metric_set);
                                          snapshot_group_api.collect_metrics(metric_set);
                                          volume_backup_api.collect_metrics(name, metric_set);
                                        }};
  HeartbeatLoop heartbeat_loop{database, audit_log, name};
  UsageWriter usage_writer{database, api.get_usage_queue()};
  LeaderLoop leader_loop{database, snapshot_events.get_leader_signal(), name,
                         config.compaction_interval,
                         std::bind_front(&RepairRunner::set_leases, &repair_runner)};
  ImageBuilder image_builder{database, name, holder_options};
};

ControllerDaemon::ControllerDaemon(const ControllerConfig& config)
    : components_(std::make_unique<Components>(config)) {
  logging::log_info("the controller is listening", {{"url", get_url()}});
}

ControllerDaemon::~ControllerDaemon() { components_->database.cancel_calls(); }

std::string ControllerDaemon::get_url() const { return components_->server.get_url(); }

}  // namespace keel::controller
