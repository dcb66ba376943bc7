#include "tools/bench/load/volume_load.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace keel::bench {
namespace {

// A busy status without a retry_delay must not turn the worker into a retry loop.
constexpr Duration kRetryDelayMin = 20us;
constexpr double kIntervalSecondsMax = 1e9;

std::string_view to_string(Operation operation) {
  if (operation == Operation::kTrim) return "trim";
  if (operation == Operation::kBlockStatus) return "block status";
  return operation == Operation::kRead ? "read" : "write";
}

}  // namespace

VolumeLoad::VolumeLoad(const Workload& workload, BlockVerifier& verifier, Transport& transport,
                       std::size_t volume_index)
    : workload_(workload),
      verifier_(verifier),
      transport_(transport),
      volume_index_(volume_index),
      slots_(workload.depth),
      is_block_changed_(verifier.get_block_count()) {
  const std::size_t block_count =
      std::size_t{workload.request_block_count} * workload.size_mix.get_maximum();
  const std::size_t stride = divide_rounding_up(block_count * block_bytes_, kBlockBytes);
  blocks_ = std::make_unique<Block[]>(workload.depth * stride);
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    slot.load = this;
    slot.data = blocks_[index * stride].bytes.data();
    slot.oldest_versions.resize(block_count);
    free_slots_.push_back(slot);
  }
}

void VolumeLoad::start(const Schedule& schedule, RandomEngine& random,
                       VolumeLoadList& completed_loads) {
  schedule_ = schedule;
  random_ = &random;
  completed_loads_ = &completed_loads;
  schedule_arrival(schedule.start);
  if (workload_.action != PeriodicAction::kNone) {
    action_time_ = schedule.start + workload_.action_interval;
  }
  measurement_.windows = CompletionWindows{schedule.start};
  measurement_.sent_half_blocks = SlidingWindow{schedule.start};
  transport_.count_sent_blocks(volume_index_, measurement_.sent_half_blocks);
  measurement_.windows.record_idle_until(std::max(schedule.measurement_start, next_arrival_));
}

void VolumeLoad::Slot::on_completion(Status completion_status) {
  status = completion_status;
  load->completed_slots_.push_back(*this);
  load->unlink();
  load->completed_loads_->push_back(*load);
}

void VolumeLoad::record_completions(TimePoint now) {
  progress_time_ = now;
  while (!completed_slots_.empty()) record_completion(take_front(completed_slots_), now);
}

std::uint32_t VolumeLoad::run_slice(TimePoint now) {
  if (now >= schedule_.end && (workload_.drops_backlog || !is_open_loop())) next_arrival_ = kNever;
  if (get_action_deadline() <= now) run_action(now);
  std::uint32_t block_count = 0;
  for (std::uint32_t submission_count = 0;
       submission_count < kSliceSubmissionCount && block_count < kSliceBlockCount &&
       get_request_deadline() <= now;
       ++submission_count) {
    const std::uint32_t block_count_max = kSliceBlockCount - block_count;
    // Checking a batch of reads first would count as the latency of refusals.
    const bool prefers_arrival = workload_.drops_busy && get_submission_deadline() <= now;
    if (!unchecked_slots_.empty() && !prefers_arrival) {
      block_count += check_blocks(unchecked_slots_.front(), block_count_max, now);
      continue;
    }
    if (pending_slot_ == nullptr) accept_arrival(now);
    block_count += prepare_blocks(*pending_slot_, block_count_max);
    if (pending_slot_->processed_block_count == pending_slot_->block_count) submit_pending(now);
  }
  return block_count;
}

TimePoint VolumeLoad::get_next_deadline() const {
  return std::min(get_request_deadline(), get_action_deadline());
}

TimePoint VolumeLoad::get_request_deadline() const {
  return unchecked_slots_.empty() ? get_submission_deadline() : kImmediately;
}

TimePoint VolumeLoad::get_submission_deadline() const {
  if (pending_slot_ != nullptr) return retry_time_;
  return free_slots_.empty() || is_draining_ ? kNever : next_arrival_;
}

TimePoint VolumeLoad::get_action_deadline() const {
  return is_draining_ && used_slot_count_ > 0 ? kNever : action_time_;
}

void VolumeLoad::run_action(TimePoint now) {
  is_draining_ = workload_.action != PeriodicAction::kStall;
  if (is_draining_ && used_slot_count_ > 0) return;
  ++measurement_.action_count;
  action_time_ = now + workload_.action_interval;
  if (workload_.action == PeriodicAction::kStall) {
    is_receiving_ = !is_receiving_ || now >= schedule_.end;
    transport_.set_receiving(volume_index_, is_receiving_);
  } else if (workload_.action == PeriodicAction::kReconnect) {
    transport_.reconnect(volume_index_);
    is_draining_ = false;
  } else {
    Slot& slot = take_pending_slot(now);
    slot.operation = Operation::kTrim;
    slot.offset_bytes = 0;
    slot.length_bytes = workload_.volume_bytes;
    slot.processed_block_count = slot.block_count = 0;
  }
}

MutableBytes VolumeLoad::get_block(const Slot& slot, std::uint32_t index) const {
  return {slot.data + std::size_t{index} * block_bytes_, block_bytes_};
}

Duration VolumeLoad::get_stall_duration(TimePoint now) const {
  return used_slot_count_ == 0 ? Duration{} : now - progress_time_;
}

void VolumeLoad::schedule_arrival(TimePoint previous_arrival) {
  const TimePoint previous_burst_time = std::exchange(next_arrival_, previous_arrival);
  if (is_open_loop()) {
    // Drawing millions of intervals a second would cost more than refusing the requests does.
    const double seconds = workload_.drops_busy
                               ? 1 / workload_.rate_iops
                               : std::exponential_distribution{workload_.rate_iops}(*random_);
    // The bound keeps a rate near zero from overflowing the time.
    const std::chrono::duration<double> interval{std::min(seconds, kIntervalSecondsMax)};
    next_arrival_ += std::chrono::round<Duration>(interval);
  }
  drawn_arrival_ = next_arrival_;
  if (const Duration interval = workload_.burst_interval; interval > 0ns) {
    next_arrival_ += interval - (next_arrival_ - schedule_.start) % interval;
    // The arrivals of one interval share its jitter.
    if (previous_burst_time != kNever && next_arrival_ <= previous_burst_time) {
      next_arrival_ = previous_burst_time;
    } else if (const Duration::rep jitter_max = workload_.burst_jitter.count(); jitter_max > 0) {
      next_arrival_ +=
          1ns * std::uniform_int_distribution<Duration::rep>{0, jitter_max - 1}(*random_);
    }
  }
  if (next_arrival_ >= schedule_.end || arrival_count_ == workload_.request_count_max) {
    next_arrival_ = kNever;
  }
}

VolumeLoad::Slot& VolumeLoad::take_pending_slot(TimePoint now) {
  Slot& slot = take_front(free_slots_);
  pending_slot_ = &slot;
  if (used_slot_count_++ == 0) progress_time_ = now;
  return slot;
}

void VolumeLoad::accept_arrival(TimePoint now) {
  Slot& slot = take_pending_slot(now);
  const SparseRange& range = workload_.sparse_range;
  const std::uint64_t first_swept_block =
      workload_.request_block_count <= range.extent_block_count
          ? verifier_.get_block_count() - range.get_block_count()
          : 0;
  while (workload_.skips_unwritten && arrival_count_ + 1 < workload_.request_count_max &&
         !verifier_.has_written(first_swept_block + arrival_count_ * workload_.request_block_count,
                                workload_.request_block_count)) {
    ++arrival_count_;
  }
  const std::uint64_t offset =
      workload_.offsets == nullptr
          ? arrival_count_
          : std::uint64_t{workload_.offsets->draw_index(*random_)} + workload_.offset_rotation;
  slot.block_count = workload_.request_block_count * workload_.size_mix.draw_multiple(*random_);
  const bool is_read = std::bernoulli_distribution{workload_.read_share}(*random_);
  slot.operation =
      workload_.metadata_operation.value_or(is_read ? Operation::kRead : Operation::kWrite);
  slot.length_bytes = std::uint64_t{slot.block_count} * block_bytes_;
  assign_offset(slot, offset, now);
  if (workload_.metadata_operation) slot.block_count = 0;
  slot.write_version = is_read ? 0 : verifier_.create_version();
  slot.intended_time = is_open_loop() ? next_arrival_ : now;
  slot.processed_block_count = 0;

  if (is_open_loop() && slot.intended_time >= schedule_.measurement_start) {
    measurement_.lateness.record(now - std::max(slot.intended_time, unblocked_time_));
  }
  ++arrival_count_;
  schedule_arrival(is_open_loop() ? drawn_arrival_ : now);
}

// `offset` is in units of the request's size, and wraps around.
void VolumeLoad::assign_offset(Slot& slot, std::uint64_t offset, TimePoint now) {
  const SparseRange& range = workload_.sparse_range;
  const std::uint64_t dense_block_count = verifier_.get_block_count() - range.get_block_count();
  if (slot.block_count <= range.extent_block_count) {
    const std::uint64_t index = offset * slot.block_count % range.get_block_count();
    slot.first_block_index = dense_block_count + index;
    slot.offset_bytes = range.get_offset_bytes(index);
    return;
  }
  slot.offset_bytes = offset % (dense_block_count / slot.block_count) * slot.length_bytes;
  if (const HotSpot& hot_spot = workload_.hot_spot;
      hot_spot.share > 0 && std::bernoulli_distribution{hot_spot.share}(*random_)) {
    slot.offset_bytes = hot_spot.redirect_offset(slot.offset_bytes, now - schedule_.start);
  }
  slot.first_block_index = slot.offset_bytes / block_bytes_;
}

std::uint32_t VolumeLoad::prepare_blocks(Slot& slot, std::uint32_t block_count_max) {
  const std::uint32_t begin = slot.processed_block_count;
  const std::uint32_t end = std::min(begin + block_count_max, slot.block_count);
  for (std::uint32_t index = begin; index < end; ++index) {
    const std::uint64_t block_index = slot.first_block_index + index;
    if (slot.operation == Operation::kRead) {
      slot.oldest_versions[index] = verifier_.start_read(block_index, get_block(slot, index));
    } else {
      verifier_.start_write(block_index, slot.write_version, get_block(slot, index));
    }
  }
  slot.processed_block_count = end;
  return end - begin;
}

void VolumeLoad::submit_pending(TimePoint now) {
  Slot& slot = *pending_slot_;
  const Status status = transport_.submit(volume_index_, slot);
  if (status.code == StatusCode::kBusy) {
    ++measurement_.busy_count;
    if (workload_.drops_busy && slot.operation != Operation::kTrim)
      return drop_refused_arrival(slot, now);
    retry_time_ = now + std::max<Duration>(status.retry_delay, kRetryDelayMin);
    unblocked_time_ = retry_time_;
    return;
  }
  pending_slot_ = nullptr;
  if (!status.is_ok()) {
    slot.status = status;
    record_completion(slot, now);
  }
}

// The next arrival takes over the prepared request, so a refusal costs the generator little.
void VolumeLoad::drop_refused_arrival(Slot& slot, TimePoint now) {
  if (slot.intended_time >= schedule_.measurement_start) {
    measurement_.busy_latency.record(now - slot.intended_time);
  }
  if (next_arrival_ == kNever) {
    pending_slot_ = nullptr;
    return release_slot(slot, now);
  }
  retry_time_ = slot.intended_time = next_arrival_;
  schedule_arrival(drawn_arrival_);
}

void VolumeLoad::record_completion(Slot& slot, TimePoint now) {
  if (!slot.status.is_ok()) {
    record_error(slot, fmt::format("status={}", to_string(slot.status.code)));
    next_arrival_ = kNever;
    release_slot(slot, now);
    return;
  }

  if (slot.operation == Operation::kTrim && !workload_.metadata_operation) {
    verifier_.acknowledge_trim();
    is_draining_ = false;
    action_time_ = now + workload_.action_interval;
    return release_slot(slot, now);
  }

  if (slot.block_count <= workload_.request_block_count * workload_.size_mix.get_small_maximum())
    record_latency(slot, now);
  if (now < schedule_.end) {
    measurement_.windows.record_completion(now, slot);
    if (now >= schedule_.measurement_start) {
      ++measurement_.completion_count;
      measurement_.completed_bytes += CompletionWindows::get_transfer_bytes(slot);
    }
  } else {
    measurement_.windows.advance(schedule_.end);
  }

  if (slot.operation == Operation::kRead) {
    slot.processed_block_count = 0;
    unchecked_slots_.push_back(slot);
    return;
  }
  for (std::uint32_t index = 0; index < slot.block_count; ++index) {
    const std::uint64_t block_index = slot.first_block_index + index;
    verifier_.acknowledge_write(block_index, slot.write_version);
    measurement_.changed_block_count += !is_block_changed_[block_index];
    is_block_changed_[block_index] = true;
  }
  release_slot(slot, now);
}

void VolumeLoad::record_latency(const Slot& slot, TimePoint now) {
  const TimePoint fault_time = schedule_.fault_time ? schedule_.fault_time->load() : kNever;
  if (slot.intended_time <= fault_time && fault_time < now) {
    measurement_.in_flight_latency.record(now - fault_time);
  }
  if (slot.intended_time < schedule_.measurement_start) return;
  const Duration latency = now - slot.intended_time;
  const bool is_read = slot.operation == Operation::kRead;
  (is_read ? measurement_.read_latency : measurement_.write_latency).record(latency);
  if (workload_.timeline != nullptr) {
    workload_.timeline->record(slot.operation, slot.intended_time - schedule_.measurement_start,
                               latency);
  }
  if (latency > measurement_.longest_stall) {
    measurement_.longest_stall = latency;
    measurement_.longest_stall_start = slot.intended_time - schedule_.measurement_start;
  }
}

std::uint32_t VolumeLoad::check_blocks(Slot& slot, std::uint32_t block_count_max, TimePoint now) {
  const std::uint32_t begin = slot.processed_block_count;
  const std::uint32_t end = std::min(begin + block_count_max, slot.block_count);
  for (std::uint32_t index = begin; index < end; ++index) {
    const std::uint64_t block_index = slot.first_block_index + index;
    const auto defect =
        verifier_.check_read(block_index, slot.oldest_versions[index], get_block(slot, index));
    if (defect) record_error(slot, fmt::format("block_index={}: {}", block_index, *defect));
  }
  measurement_.checked_block_count += end - begin;
  slot.processed_block_count = end;
  if (end == slot.block_count) {
    slot.unlink();
    release_slot(slot, now);
  }
  return end - begin;
}

void VolumeLoad::release_slot(Slot& slot, TimePoint now) {
  if (free_slots_.empty()) unblocked_time_ = now;
  free_slots_.push_front(slot);
  if (--used_slot_count_ == 0 && next_arrival_ > now) {
    measurement_.windows.record_idle_until(next_arrival_);
  }
}

void VolumeLoad::record_error(const Slot& slot, std::string_view description) {
  if (measurement_.error_count++ > 0) return;
  measurement_.first_error =
      fmt::format("{} of offset_bytes={} length_bytes={}: {}", to_string(slot.operation),
                  slot.offset_bytes, slot.length_bytes, description);
}

}  // namespace keel::bench
