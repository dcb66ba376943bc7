#include "unit/qos/cluster_model.h"

#include <algorithm>

namespace keel::qos {
namespace {

constexpr Duration kStep = 10us;
constexpr Duration kReadLatency = 80us;
constexpr Duration kWriteLatency = 20us;
constexpr CostModel kCostModel{.media_read = kReadLatency / 16,
                               .media_write = kWriteLatency / 16,
                               .media_read_per_block = 2048ns,
                               .media_write_per_block = 2048ns,
                               .saturation_cost = kReadLatency};

}  // namespace

void Timeline::add(TimePoint time, std::uint64_t unit_count) {
  if (times_.empty() || times_.back() != time) {
    times_.push_back(time);
    totals_.push_back(totals_.back());
  }
  totals_.back() += unit_count;
}

std::uint64_t Timeline::count_between(TimePoint begin, TimePoint end) const {
  const auto count_before = [this](TimePoint time) {
    return totals_[std::ranges::lower_bound(times_, time) - times_.begin()];
  };
  return count_before(end) - count_before(begin);
}

std::uint64_t Timeline::get_window_max(TimePoint begin) const {
  std::uint64_t maximum = 0;
  for (const TimePoint time : times_) {
    if (time >= begin) maximum = std::max(maximum, count_between(time, time + 1s + 1ns));
  }
  return maximum;
}

std::uint64_t Timeline::get_window_min(TimePoint begin, TimePoint end) const {
  std::uint64_t minimum = count_between(begin, begin + 1s);
  for (const TimePoint time : times_) {
    if (time < begin || time + 1s > end) continue;
    minimum = std::min(minimum, count_between(time + 1ns, time + 1s));
  }
  return minimum;
}

ShardModel::ShardModel() : device_queue_(kCostModel) {}

void ShardModel::set_policy(Flow& flow, const FlowPolicy& policy, TimePoint now) {
  scheduler_.set_policy(flow, policy, now);
}

void ShardModel::run_step(TimePoint now, std::mt19937& random) {
  if (now < next_iteration_time_) return;
  next_iteration_time_ = now + kStep * (2 + random() % 3);

  std::erase_if(media_requests_, [&](const auto& entry) {
    const auto [finish_time, request] = entry;
    if (finish_time > now) return false;
    device_queue_.remove(request->cost);
    request->parent->volume->receive_reply(*request);
    return true;
  });
  for (ModelReplicaRequest* request : received_requests_) {
    scheduler_.enqueue(*request->flow, *request, now);
  }
  received_requests_.clear();
  while (const std::optional<Phase> last_phase = device_queue_.get_last_phase()) {
    ScheduledRequest* request = scheduler_.dispatch(now, *last_phase);
    if (request == nullptr) break;
    start_media_request(static_cast<ModelReplicaRequest&>(*request), now);
  }
}

void ShardModel::start_media_request(ModelReplicaRequest& request, TimePoint now) {
  device_queue_.add(request.cost);
  TimePoint& channel_free_time = *std::ranges::min_element(channel_free_times_);
  const TimePoint start_time = std::max(now, channel_free_time);
  bus_free_time_ =
      std::max(bus_free_time_, start_time) + request.block_count * kCostModel.media_read_per_block;
  channel_free_time = std::max(
      bus_free_time_, start_time + (request.parent->is_read ? kReadLatency : kWriteLatency));
  media_requests_.emplace_back(channel_free_time, &request);
}

VolumeModel::VolumeModel(const Workload& workload, std::vector<ShardModel>& shards, TimePoint now)
    : workload_(workload),
      shards_(shards),
      submission_gate_(workload.settings, CapGate::kSubmissionBurst),
      completion_gate_(workload.settings, CapGate::kCompletionBurst),
      flows_(shards.size()),
      next_arrival_time_(workload.offered_iops > 0 ? now : kNever) {
  set_stripe_shares(workload.stripe_shares);
  const std::size_t stripe_count = workload.stripe_shares.size();
  std::vector<double> shares(shards.size());
  for (std::size_t index = 0; index < 2 * stripe_count; ++index) {
    shares[(workload.first_shard + index / 2 + index % 2) % shards.size()] += 1.0 / stripe_count;
  }
  for (std::size_t index = 0; index < shards.size(); ++index) {
    shards[index].set_policy(flows_[index], make_shard_policy(workload.settings, shares[index]),
                             now);
  }
}

void VolumeModel::set_stripe_shares(const std::vector<double>& shares) {
  stripe_distribution_ = {shares.begin(), shares.end()};
}

Duration VolumeModel::get_latency_quantile(double quantile) const {
  std::vector<Duration> latencies = latencies_;
  const auto position = latencies.begin() + static_cast<long>(quantile * (latencies.size() - 1));
  std::ranges::nth_element(latencies, position);
  return *position;
}

double VolumeModel::get_unreserved_share() const {
  return 1 - static_cast<double>(counters_.rho) / counters_.delta;
}

void VolumeModel::run_step(TimePoint now, std::mt19937& random) {
  while (!answered_requests_.empty() && pass_gate(completion_gate_, now)) {
    complete_request(*answered_requests_.front(), now);
    answered_requests_.pop_front();
  }
  for (; incomplete_count_ < workload_.depth; ++incomplete_count_) {
    unsent_arrival_times_.push_back(now);
  }
  for (; next_arrival_time_ <= now; ++incomplete_count_) {
    unsent_arrival_times_.push_back(next_arrival_time_);
    const double gap_seconds = std::exponential_distribution(workload_.offered_iops)(random);
    next_arrival_time_ += std::chrono::round<Duration>(gap_seconds * 1s);
  }
  while (!unsent_arrival_times_.empty() && pass_gate(submission_gate_, now)) {
    send_request(unsent_arrival_times_.front(), random);
    unsent_arrival_times_.pop_front();
  }
}

void VolumeModel::receive_reply(const ModelReplicaRequest& reply) {
  ModelRequest& request = *reply.parent;
  if (--request.pending_count > 0) return;
  counters_.record_completion(workload_.block_count, reply.phase);
  ++counters_.request_count;
  answered_requests_.push_back(&request);
}

void VolumeModel::report_usage(UsageAuditor& auditor, VolumeId volume_id, TimePoint now) {
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const std::optional<Usage> usage = flows_[index].take_usage();
    if (!usage) continue;
    const UsageReport report{static_cast<std::uint64_t>(now.time_since_epoch() / 1us),
                             {{.volume_id = volume_id, .usage = *usage}}};
    const UsageReply reply = auditor.audit_report(report, now);
    for (const LeaseRestriction& lease : reply.leases) {
      shards_[index].set_restriction(flows_[index], lease.restriction, now);
    }
  }
}

bool VolumeModel::pass_gate(CapGate& gate, TimePoint now) const {
  if (!workload_.is_paced) return true;
  const std::uint32_t byte_count = workload_.block_count * kBlockBytes;
  if (gate.get_release_time(1, byte_count) > now) return false;
  gate.charge(1, byte_count, now);
  return true;
}

void VolumeModel::complete_request(ModelRequest& request, TimePoint now) {
  completions_.add(now);
  latencies_.push_back(now - request.arrival_time);
  --incomplete_count_;
  free_requests_.push_back(&request);
}

void VolumeModel::send_request(TimePoint arrival_time, std::mt19937& random) {
  if (free_requests_.empty()) free_requests_.push_back(&request_storage_.emplace_back());
  ModelRequest& request = *free_requests_.back();
  free_requests_.pop_back();
  request.volume = this;
  request.arrival_time = arrival_time;
  request.is_read = std::bernoulli_distribution(workload_.read_share)(random);
  request.pending_count = request.is_read ? 1 : 2;

  std::size_t first_shard = workload_.first_shard + stripe_distribution_(random);
  if (request.is_read && workload_.is_read_balanced) first_shard += random() % 2;
  for (unsigned index = 0; index < request.pending_count; ++index) {
    const std::size_t shard_index = (first_shard + index) % shards_.size();
    ModelReplicaRequest& replica_request = request.replica_requests[index];
    replica_request.parent = &request;
    replica_request.flow = &flows_[shard_index];
    replica_request.block_count = workload_.block_count;
    replica_request.is_first_part = workload_.marks_first_parts;
    replica_request.has_whole_blocks = true;
    replica_request.is_replicated = !request.is_read;
    replica_request.cost = request.is_read ? kCostModel.get_read_cost(workload_.block_count)
                                           : kCostModel.get_write_cost(workload_.block_count);
    replica_request.counters = workload_.has_true_counters ? counters_ : ServiceCounters{};
    shards_[shard_index].receive(replica_request);
  }
}

VolumeModel& ClusterModel::add_volume(const Workload& workload) {
  return volumes_.emplace_back(workload, shards_, now_);
}

void ClusterModel::pause_shard(std::size_t index, Duration duration) {
  shards_[index].pause_until(now_ + duration);
}

void ClusterModel::run_for(Duration duration) {
  for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
    for (VolumeModel& volume : volumes_) volume.run_step(now_, random_);
    for (ShardModel& shard : shards_) shard.run_step(now_, random_);
    if (now_ < report_time_) continue;
    report_time_ = now_ + kUsageReportInterval;
    for (std::size_t index = 0; index < volumes_.size(); ++index) {
      volumes_[index].report_usage(auditor_, VolumeId{index}, now_);
    }
  }
}

double ClusterModel::get_total_iops() const {
  double request_count = 0;
  for (const VolumeModel& volume : volumes_) {
    request_count += volume.get_completions().count_between(kImmediately, now_);
  }
  return request_count / std::chrono::duration<double>(now_ - kImmediately).count();
}

}  // namespace keel::qos
