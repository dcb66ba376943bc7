#include "tools/bench/cluster_volumes.h"

#include <fmt/core.h>

#include <random>
#include <set>

#include "front_ends/agent/agent_client.h"

namespace keel::bench {
namespace {

std::vector<std::string> list_replica_nodes(const api::VolumeInfo& info) {
  std::set<std::string> node_names;
  for (const api::StripeInfo& stripe : info.stripes) {
    for (const api::MemberInfo& member : stripe.members) {
      if (member.role == api::SlotRole::kReplica) node_names.insert(member.node_name);
    }
  }
  return {node_names.begin(), node_names.end()};
}

std::uint32_t find_stripe_on_node(const api::VolumeInfo& info, unsigned node_number) {
  const std::string node_name = fmt::format("node-{}", node_number);
  for (std::uint32_t index = 0; index < info.stripes.size(); ++index) {
    for (const api::MemberInfo& member : info.stripes[index].members) {
      if (member.role == api::SlotRole::kReplica && member.node_name == node_name) return index;
    }
  }
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("hot_node={}: volume {} has no replica on {}; give it more stripes",
                          node_number, info.name, node_name));
}

api::VolumeInfo find_or_create_volume(api::ControlClient& control,
                                      const api::CreateVolumeRequest& request) {
  try {
    return control.create_volume(request);
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kConflict) throw;
  }
  api::VolumeInfo info = control.get_volume(request.name);
  const auto differs = [](const auto& requested, const auto& actual) {
    return requested && *requested != actual;
  };
  if (request.size_bytes != info.size_bytes || differs(request.tier, info.tier) ||
      differs(request.reservation_iops, info.qos.reservation_iops) ||
      differs(request.limit_iops, info.qos.limit_iops) ||
      differs(request.limit_bytes_per_second, info.qos.limit_bytes_per_second) ||
      differs(request.weight, info.qos.weight) || differs(request.copy_count, info.copy_count) ||
      differs(request.stripe_count, info.stripes.size())) {
    throw Error(
        StatusCode::kConflict,
        fmt::format(
            "volume {} exists with other settings than its group has; choose another --volume-set",
            info.name));
  }
  return info;
}

}  // namespace

ClusterVolumes::ClusterVolumes(api::ControlClient& control, const config::ClientConfig& config,
                               const std::string& volume_set)
    : control_(control),
      config_(config),
      keeps_volumes_(!volume_set.empty()),
      name_prefix_(keeps_volumes_ ? fmt::format("bench.{}.", volume_set)
                                  : fmt::format("bench.{:08x}.", std::random_device{}())) {}

ClusterVolumes::~ClusterVolumes() {
  try {
    delete_volumes();
  } catch (const Error& error) {
    fmt::print(stderr, "warning: {} volumes named {}* remain and must be deleted by hand: {}\n",
               created_names_.size(), name_prefix_, error.what());
  }
}

void ClusterVolumes::create_volume(VolumePlan& volume) {
  const Group& group = *volume.group;
  const api::CreateVolumeRequest request{
      .name = fmt::format("{}{}.{}", name_prefix_, group.name, volume.index),
      .size_bytes = volume.get_size_bytes(),
      .tier = group.tier,
      .reservation_iops = group.reservation_iops,
      .limit_iops = group.limit_iops,
      .limit_bytes_per_second = group.limit_bytes_per_second,
      .weight = group.weight,
      .stripe_count = group.stripe_count,
      .host_name = volume.host_name,
      .copy_count = group.copy_count};
  const api::VolumeInfo info =
      keeps_volumes_ ? find_or_create_volume(control_, request) : control_.create_volume(request);
  if (!keeps_volumes_) created_names_.push_back(info.name);
  volume.cluster_name = info.name;
  volume.qos = info.qos;
  volume.p99_budget = std::chrono::microseconds{info.p99_budget_us};
  volume.replica_node_names = list_replica_nodes(info);
  if (group.hot_node_number) {
    volume.hot_stripe_index = find_stripe_on_node(info, *group.hot_node_number);
  }
}

void ClusterVolumes::attach_volume(VolumePlan& volume, const std::filesystem::path& agent_socket,
                                   agent::Protocol protocol) {
  const agent::AgentClient agent{agent_socket, config_};
  volume.uri = agent.attach_volume(volume.cluster_name, {.protocol = protocol}).uri;
  attachments_[agent_socket][volume.cluster_name] = 0;
}

std::map<std::string, std::uint64_t> ClusterVolumes::take_failover_counts() {
  std::map<std::string, std::uint64_t> new_counts;
  for (auto& [agent_socket, last_counts] : attachments_) {
    for (const agent::AttachmentInfo& info :
         agent::AgentClient{agent_socket, config_}.list_attachments()) {
      const auto last_count = last_counts.find(info.volume_name);
      if (last_count == last_counts.end()) continue;
      new_counts[info.volume_name] =
          info.failover_count - std::exchange(last_count->second, info.failover_count);
    }
  }
  return new_counts;
}

void ClusterVolumes::delete_volumes() {
  for (const auto& [agent_socket, volumes] : attachments_) {
    for (const auto& volume : volumes)
      agent::AgentClient{agent_socket, config_}.detach_volume(volume.first, /*force=*/true);
  }
  for (; !created_names_.empty(); created_names_.pop_back()) {
    control_.delete_volume(created_names_.back());
  }
}

}  // namespace keel::bench
