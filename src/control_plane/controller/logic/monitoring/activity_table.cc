#include "control_plane/controller/logic/monitoring/activity_table.h"

#include "control_plane/controller/logic/monitoring/shard_faults.h"
#include "control_plane/controller/logic/monitoring/volume_page.h"

namespace keel::controller {

void ActivityTable::record_reports(const Context& context,
                                   std::span<const api::HolderReport> reports) {
  const std::scoped_lock lock(mutex_);
  const TimePoint oldest_time = context.now - kRetention;
  for (const api::HolderReport& report : reports) {
    if (!report.activity) continue;
    const VolumeRecord* volume = context.state.find_volume(report.report.volume_id);
    if (volume == nullptr || volume->lease.epoch != report.report.lease_epoch ||
        !context.is_visible(*volume))
      continue;
    Interval interval{context.now, api::summarize_interval(*report.activity, volume->qos)};
    interval.summary.faults = list_shard_faults(context, *volume, *report.activity);
    Entry& entry = entries_[volume->volume_id];
    entry.latest = interval;
    entry.promises.record_interval(*report.activity, volume->get_granted_qos(),
                                   volume->tier.p99_budget_us, context.now);
    std::erase_if(entry.worst_intervals, [&](const Interval& earlier) {
      return earlier.report_time < oldest_time ||
             earlier.summary.get_p99_us() <= interval.summary.get_p99_us();
    });
    entry.worst_intervals.push_back(std::move(interval));
  }
  if (context.now < next_eviction_time_) return;
  next_eviction_time_ = context.now + kRetention;
  absl::erase_if(entries_,
                 [&](const auto& item) { return item.second.latest.report_time < oldest_time; });
}

api::ActivityInfo ActivityTable::describe_volume(const Context& context,
                                                 const VolumeRecord& volume) const {
  const std::scoped_lock lock(mutex_);
  const auto item = entries_.find(volume.volume_id);
  return describe_entry(item == entries_.end() ? nullptr : &item->second, volume, context.now);
}

void ActivityTable::visit_active_volumes(const Context& context, auto&& visitor) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [volume_id, entry] : entries_) {
    if (context.now - entry.latest.report_time > kIdleTimeout) continue;
    const VolumeRecord* volume = context.state.find_volume(volume_id);
    if (volume != nullptr && context.is_visible(*volume)) visitor(entry, *volume);
  }
}

api::ClusterActivity ActivityTable::describe_cluster(const Context& context,
                                                     const api::ActivityFilter& filter) const {
  if (filter.node_name) context.state.get_node(*filter.node_name);
  api::ClusterActivity cluster;
  visit_active_volumes(context, [&](const Entry& entry, const VolumeRecord& volume) {
    if (filter.is_one_tenant && volume.tenant != context.tenant) return;
    if (filter.node_name &&
        !is_on_node(context.state, volume, *filter.node_name, /*counts_witnesses=*/false))
      return;
    cluster.iops += entry.latest.summary.iops;
    cluster.bytes_per_second += entry.latest.summary.bytes_per_second;
    cluster.volumes.push_back(describe_entry(&entry, volume, context.now));
  });
  cluster.active_volume_count = cluster.volumes.size();
  return cluster;
}

std::map<std::string, TierActivity> ActivityTable::describe_tiers(const Context& context) const {
  std::map<std::string, TierActivity> tiers;
  for (const api::Tier& tier : context.policy.tiers) tiers.try_emplace(tier.name);
  visit_active_volumes(context, [&](const Entry& entry, const VolumeRecord& volume) {
    TierActivity& tier = tiers[volume.tier.name];
    ++tier.volume_count;
    tier.iops += entry.latest.summary.iops;
    tier.bytes_per_second += entry.latest.summary.bytes_per_second;
    tier.busy_per_second += entry.latest.summary.busy_per_second;
    for (const api::Promise promise : entry.promises.list_missed_promises())
      ++tier.missing_volume_counts.at(to_integer(promise));
  });
  return tiers;
}

api::ActivityInfo ActivityTable::describe_entry(const Entry* entry, const VolumeRecord& volume,
                                                TimePoint now) {
  api::ActivityInfo info{.name = volume.name,
                         .tenant = volume.tenant,
                         .qos = volume.qos,
                         .p99_budget_us = volume.tier.p99_budget_us};
  if (volume.lease.holder_kind != HolderKind::kNone) info.holder = volume.lease.holder;
  if (entry != nullptr) {
    info.current = entry->latest.get_summary(now, kIdleTimeout);
    for (const Interval& interval : entry->worst_intervals)
      if (!info.worst) info.worst = interval.get_summary(now, kRetention);
    if (info.current) info.missed_promises = entry->promises.list_missed_promises();
  }
  return info;
}

std::optional<api::IntervalSummary> ActivityTable::Interval::get_summary(TimePoint now,
                                                                         Duration age_max) const {
  if (now - report_time > age_max) return std::nullopt;
  api::IntervalSummary result = summary;
  // A concurrent request may have recorded a later time than `now`.
  result.age_ms = std::max(now - report_time, 0ns) / 1ms;
  return result;
}

}  // namespace keel::controller
