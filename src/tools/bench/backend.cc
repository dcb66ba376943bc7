#include "tools/bench/backend.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/bench/multi_client_transport.h"
#include "tools/bench/native_transport.h"
#include "tools/bench/nbd_transport.h"
#include "tools/bench/nvme_transport.h"
#include "tools/bench/vhost_transport.h"

namespace keel::bench {
namespace {

agent::Protocol get_protocol(Interface interface) {
  if (interface == Interface::kNvme) return agent::Protocol::kNvme;
  return interface == Interface::kVhost ? agent::Protocol::kVhost : agent::Protocol::kNbd;
}

}  // namespace

Backend::Backend(const Scenario& scenario, const RunOptions& options) : options_(options) {
  if (std::ranges::any_of(scenario.groups, &Group::has_own_client) &&
      (options.mixes_groups || !options.uris.empty())) {
    throw Error(StatusCode::kInvalidArgument,
                "a scenario with own_client cannot run with --mix or --uri");
  }
  if (!options.cluster_directory.empty()) dev_cluster_.emplace(options.cluster_directory);
  if (!scenario.list_faults().empty()) fault_injector_.emplace(scenario, options);
  if (options.uris.empty()) {
    connect_to_cluster();
    return;
  }
  const std::size_t volume_count = plan_volumes(scenario).size();
  if (options.uris.size() != volume_count) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the scenario has {} volumes, but --uri was given {} times",
                            volume_count, options.uris.size()));
  }
}

void Backend::connect_to_cluster() {
  const std::filesystem::path config_path =
      dev_cluster_ ? dev_cluster_->get_client_config_path() : "";
  config_ = dev_cluster_ ? config::load_client_config(config_path) : config::load_client_config();
  if (options_.interface == Interface::kNative) {
    client_ = std::make_unique<Client>(config_path);
  } else if (config_.agent_socket.empty()) {
    throw Error(StatusCode::kInvalidArgument,
                "--interface nbd, vhost or nvme needs agent_socket in the client configuration");
  }
  control_ = std::make_unique<api::ControlClient>(get_control_options());
  volumes_.emplace(*control_, config_, options_.volume_set);
}

api::ControlClientOptions Backend::get_control_options() const {
  return api::make_client_options(config_);
}

void Backend::create_volume(VolumePlan& volume) {
  if (!volumes_) {
    volume.uri = options_.uris[used_uri_count_++];
    return;
  }
  volumes_->create_volume(volume);
  if (options_.interface != Interface::kNative && !volume.group->has_own_client) {
    const bool has_own_agent =
        volume.group->role == Role::kAggressor && !options_.aggressor_agent_socket.empty();
    volumes_->attach_volume(volume,
                            has_own_agent ? options_.aggressor_agent_socket : config_.agent_socket,
                            get_protocol(options_.interface));
  }
}

std::unique_ptr<Transport> Backend::create_transport(const std::vector<const VolumePlan*>& volumes,
                                                     bool is_spinning) const {
  const bool has_own_clients = !volumes.empty() && volumes.front()->group->has_own_client;
  if (const std::size_t client_count =
          has_own_clients ? volumes.size() : options_.worker_client_count) {
    return std::make_unique<MultiClientTransport>(get_control_options(), config_.ping_timeout,
                                                  background_cpus_, is_spinning, volumes,
                                                  client_count);
  }
  if (options_.interface == Interface::kVhost)
    return std::make_unique<VhostTransport>(volumes, is_spinning);
  if (options_.interface == Interface::kNvme)
    return std::make_unique<NvmeTransport>(volumes, is_spinning);
  if (!client_) return std::make_unique<NbdTransport>(volumes, is_spinning);
  return std::make_unique<NativeTransport>(*client_, IoContextOptions{.is_spinning = is_spinning},
                                           volumes);
}

void Backend::add_agent_failovers(std::span<VolumeResult> results) {
  if (!volumes_) return;
  std::map<std::string, std::uint64_t> counts = volumes_->take_failover_counts();
  for (VolumeResult& result : results) result.failover_count += counts[result.plan->cluster_name];
}

std::uint64_t Backend::count_storage_cores() const {
  std::uint64_t core_count = 0;
  if (control_) {
    for (const api::NodeInfo& node : control_->list_nodes()) {
      if (node.is_up) core_count += node.stores.size();
    }
  }
  return core_count;
}

std::optional<std::string> Backend::find_health_problem() const {
  if (!control_) return std::nullopt;
  const api::ClusterStatus status = control_->get_cluster_status();
  if (status.is_healthy) return std::nullopt;
  return status.problems.empty() ? "no reason given" : status.problems.front();
}

std::uint64_t Backend::take_resync_bytes() {
  if (!control_) return 0;
  std::uint64_t new_bytes = 0;
  for (const api::NodeInfo& node : control_->list_nodes()) {
    std::uint64_t bytes = 0;
    for (const api::StoreInfo& store : node.stores) {
      bytes += store.heartbeat.statistics.sync_sent_bytes;
    }
    new_bytes += bytes - std::exchange(resync_bytes_by_instance_[node.instance_id], bytes);
  }
  return new_bytes;
}

}  // namespace keel::bench
