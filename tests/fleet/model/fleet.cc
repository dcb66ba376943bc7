#include "fleet/model/fleet.h"

#include <absl/algorithm/container.h>

#include "common/base/geometry.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"
#include "support/witness_slot.h"

namespace keel::fleet {
namespace {

using namespace controller;

// Heartbeats and plans come only once in a step, which lengthens the reported durations a little.
constexpr Duration kStepDuration = 1min;
// `bench/rebuild` measures both: the share of its recovery limit that a copy gets, and the time
// from the loss to its start and from its end to the swap.
constexpr double kCopyEfficiency = 0.985;
constexpr Duration kCopyOverhead = 1s;
// Longer than the replacement_timeout.
constexpr unsigned kIdleStepCount = 15;

Spread compute_spread(const std::vector<double>& values) {
  const double mean = absl::c_accumulate(values, 0.0) / values.size();
  return {std::ranges::min(values) / mean, std::ranges::max(values) / mean};
}

// Returns the source and the target of the stripe's copy, if it has one.
std::vector<StoreId> list_copying_stores(const StripeRecord& stripe) {
  if (!stripe.candidate || stripe.is_replacing(kWitnessSlot)) return {};
  return {stripe.members[1 - stripe.candidate->replaced_slot].store_id,
          stripe.candidate->member.store_id};
}

}  // namespace

Fleet::Fleet(const FleetOptions& options) : options_(options) {
  state_.finish_snapshot(Revision{1}, now_);
}

void Fleet::add_nodes(std::uint32_t node_count) {
  while (node_count-- > 0) nodes_.push_back(make_heartbeat(options_, nodes_.size()));
  send_heartbeats();
}

void Fleet::stop_nodes(std::uint32_t first_index, std::uint32_t node_count) {
  while (node_count-- > 0) stopped_node_indexes_.insert(first_index++);
}

void Fleet::fail_disk(std::uint32_t node_index) {
  api::Heartbeat& node = nodes_[node_index];
  node.offline_shards.push_back({.shard_index = static_cast<std::uint32_t>(node.stores.size() - 1),
                                 .cause = api::OfflineCause::kFailed,
                                 .endpoint = node.stores.back().endpoint});
  node.stores.pop_back();
}

bool Fleet::create_volumes(std::uint32_t volume_count) {
  try {
    while (volume_count-- > 0) {
      const api::CreateVolumeRequest request =
          make_volume_request(options_, state_.get_volumes().size());
      commit_transaction(plan_create(get_context(), request));
      commit_transaction(plan_attach(
          get_context(), {.volume_name = request.name, .holder = "host", .request_id = "1"}));
    }
    return true;
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kInsufficientCapacity) throw;
    return false;
  }
}

CopySummary Fleet::run_until_settled(double written_fraction) {
  CopySummary summary;
  const TimePoint event_time = now_;
  std::optional<TimePoint> start_time;
  for (unsigned idle_step_count = 0; idle_step_count < kIdleStepCount; ++idle_step_count) {
    const TimePoint step_time = now_;
    send_heartbeats();
    plan_repairs();
    now_ = step_time + kStepDuration;
    if (!advance_copies(written_fraction, event_time, summary)) continue;
    idle_step_count = 0;
    start_time = start_time.value_or(step_time);
    summary.duration = now_ - *start_time;
  }
  send_heartbeats();
  return summary;
}

api::ClusterStatus Fleet::get_status() { return get_cluster_status(get_context()); }

Balance Fleet::measure_balance() {
  std::vector<double> iops;
  std::vector<double> bytes;
  for (const api::NodeInfo& node : list_nodes(get_context())) {
    if (!node.is_up) continue;
    iops.emplace_back();
    bytes.emplace_back();
    for (const api::StoreInfo& store : node.stores) {
      iops.back() += store.booked_iops;
      bytes.back() += store.booked_bytes;
    }
  }
  return {compute_spread(iops), compute_spread(bytes)};
}

FanIn Fleet::measure_fan_in() const {
  std::vector<std::size_t> host_counts;
  for (const StoreId store_id : state_.get_store_ids()) {
    std::set<std::string_view> host_names;
    for (const auto& [member_id, member] : state_.get_store(store_id).members)
      host_names.insert(state_.find_volume(member.volume_id)->get_placement_host());
    if (!host_names.empty()) host_counts.push_back(host_names.size());
  }
  return {absl::c_accumulate(host_counts, 0.0) / host_counts.size(), std::ranges::max(host_counts)};
}

std::uint64_t Fleet::count_exposed_stripes() {
  const Context context = get_context();
  std::uint64_t stripe_count = 0;
  for (const auto& [name, volume] : state_.get_volumes()) {
    for (const StripeRecord& stripe : volume->stripes) {
      std::set<std::string_view> domains;
      for (const Member& member : stripe.members)
        if (context.is_reachable(member))
          domains.insert(state_.get_store(member.store_id).failure_domain);
      stripe_count += domains.size() < kTwoCopies.get_member_count();
    }
  }
  return stripe_count;
}

Context Fleet::get_context() {
  return {state_, policy_, secret_, cluster_keys_, now_, std::ref(random_)};
}

void Fleet::commit_transaction(const Transaction& transaction) {
  state_.apply_writes(get_successor(state_.get_revision()), transaction, now_);
}

void Fleet::send_heartbeats() {
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    if (stopped_node_indexes_.contains(index)) continue;
    ++nodes_[index].heartbeat_number;
    for (api::StoreHeartbeat& store : nodes_[index].stores) ++store.generation;
    commit_transaction(plan_heartbeat(get_context(), nodes_[index]));
  }
}

void Fleet::plan_repairs() {
  for (const TimePoint end_time = now_ + policy_.node_timeout; now_ < end_time; now_ += 500ms) {
    for (Transaction transaction;
         !(transaction = planner_.plan_repairs(get_context()).transaction).empty();)
      commit_transaction(transaction);
  }
}

bool Fleet::advance_copies(double written_fraction, TimePoint start_time, CopySummary& summary) {
  const std::set<VolumeId> volume_ids = state_.get_unsettled_volume_ids();
  absl::flat_hash_map<StoreId, unsigned> copy_counts;
  for (const VolumeId volume_id : volume_ids)
    for (const StripeRecord& stripe : state_.find_volume(volume_id)->stripes)
      for (const StoreId store_id : list_copying_stores(stripe)) ++copy_counts[store_id];

  const RecoveryBudget budget =
      build_heartbeat_reply(get_context(), nodes_.back()).stores.front().recovery_budget;
  const double step_bytes =
      kCopyEfficiency * (kStepDuration / 1.0s) * budget.limit_iops * kBlockBytes;
  for (const VolumeId volume_id : volume_ids) {
    const VolumeRecord& volume = *state_.find_volume(volume_id);
    const double stripe_bytes = written_fraction * volume.size_bytes / volume.stripes.size();
    std::vector<std::size_t> finished_indexes;
    for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
      const StripeRecord& stripe = volume.stripes[index];
      if (!stripe.candidate) continue;
      if (const std::vector<StoreId> stores = list_copying_stores(stripe); !stores.empty()) {
        const MemberId member_id = stripe.candidate->member.member_id;
        const double share_bytes =
            step_bytes / std::max(copy_counts[stores[0]], copy_counts[stores[1]]);
        const double excess_bytes = (copied_bytes_[member_id] += share_bytes) - stripe_bytes;
        if (excess_bytes < 0) continue;
        copied_bytes_.erase(member_id);
        summary.copied_bytes += stripe_bytes;
        summary.copy_times.push_back(
            now_ - start_time + kCopyOverhead -
            std::chrono::duration_cast<Duration>(kStepDuration * excess_bytes / share_bytes));
        summary.source_nodes.insert(state_.get_store(stores[0]).node_name);
        summary.target_nodes.insert(state_.get_store(stores[1]).node_name);
      }
      finished_indexes.push_back(index);
    }
    summary.member_count += finished_indexes.size();
    if (!finished_indexes.empty()) report_swaps(volume, finished_indexes);
  }
  return !volume_ids.empty();
}

void Fleet::report_swaps(const VolumeRecord& volume,
                         const std::vector<std::size_t>& stripe_indexes) {
  const std::uint64_t report_number = volume.lease.report_number.value_or(0);
  const api::HolderReport clean{
      {volume.volume_id,
       volume.lease.epoch,
       report_number + 2,
       false,
       {volume.stripes.size(), {.is_clean = true, .is_available = true}}}};
  api::HolderReport swap = clean;
  swap.report.report_number = report_number + 1;
  for (const std::size_t index : stripe_indexes)
    swap.report.stripes[index].swap_membership_version = volume.stripes[index].membership_version;
  commit_transaction(plan_reports(get_context(), {&swap, 1}));
  commit_transaction(plan_reports(get_context(), {&clean, 1}));
}

}  // namespace keel::fleet
