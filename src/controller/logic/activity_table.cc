#include "controller/logic/activity_table.h"

namespace keel::controller {

void ActivityTable::record_reports(const Context& context,
                                   std::span<const control::HolderReport> reports) {
  const std::scoped_lock lock(mutex_);
  const TimePoint oldest_time = context.now - kRetention;
  for (const control::HolderReport& report : reports) {
    if (!report.activity) continue;
    const VolumeRecord* volume = context.state.find_volume(report.report.volume_id);
    if (volume == nullptr || volume->lease.epoch != report.report.lease_epoch) continue;
    const Interval interval{context.now,
                            control::summarize_interval(*report.activity, volume->qos)};
    Entry& entry = entries_.try_emplace(volume->volume_id, Entry{interval, interval}).first->second;
    entry.latest = interval;
    if (entry.worst.report_time < oldest_time ||
        interval.summary.get_p99_us() >= entry.worst.summary.get_p99_us()) {
      entry.worst = interval;
    }
  }
  if (context.now < next_eviction_time_) return;
  next_eviction_time_ = context.now + kRetention;
  absl::erase_if(entries_,
                 [&](const auto& item) { return item.second.latest.report_time < oldest_time; });
}

control::ActivityInfo ActivityTable::describe_volume(const Context& context,
                                                     const VolumeRecord& volume) const {
  const std::scoped_lock lock(mutex_);
  const auto item = entries_.find(volume.volume_id);
  return describe_entry(item == entries_.end() ? nullptr : &item->second, volume, context.now);
}

control::ClusterActivity ActivityTable::describe_cluster(const Context& context) const {
  const std::scoped_lock lock(mutex_);
  control::ClusterActivity cluster;
  for (const auto& [volume_id, entry] : entries_) {
    if (context.now - entry.latest.report_time > kIdleTimeout) continue;
    const VolumeRecord* volume = context.state.find_volume(volume_id);
    if (volume == nullptr) continue;
    cluster.iops += entry.latest.summary.iops;
    cluster.bytes_per_second += entry.latest.summary.bytes_per_second;
    cluster.volumes.push_back(describe_entry(&entry, *volume, context.now));
  }
  cluster.active_volume_count = cluster.volumes.size();
  return cluster;
}

control::ActivityInfo ActivityTable::describe_entry(const Entry* entry, const VolumeRecord& volume,
                                                    TimePoint now) {
  control::ActivityInfo info{
      .name = volume.name, .qos = volume.qos, .p99_budget_us = volume.tier.p99_budget_us};
  if (volume.lease.holder_kind != HolderKind::kNone) info.holder = volume.lease.holder;
  if (entry != nullptr) {
    info.current = entry->latest.get_summary(now, kIdleTimeout);
    info.worst = entry->worst.get_summary(now, kRetention);
  }
  return info;
}

std::optional<control::IntervalSummary> ActivityTable::Interval::get_summary(
    TimePoint now, Duration age_max) const {
  if (now - report_time > age_max) return std::nullopt;
  control::IntervalSummary result = summary;
  // A concurrent request may have recorded a later time than `now`.
  result.age_ms = std::max(now - report_time, 0ns) / 1ms;
  return result;
}

}  // namespace keel::controller
