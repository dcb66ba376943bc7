#include "data_plane/replication/read_path.h"

#include <algorithm>

namespace keel::replication {
namespace {

constexpr Duration kHedgeRetryInterval = 250us;

// Returns false if the reply is malformed.
bool deliver_result(StripeOperation& operation, const wire::Frame& frame) {
  if (operation.kind == StripeOperation::Kind::kLeaseCheck) return true;
  if (operation.kind == StripeOperation::Kind::kList) {
    const auto list = wire::parse_list(frame, operation.make_list_request());
    if (list) operation.on_list(*list);
    return list.has_value();
  }
  wire::ReceivedBlocks storage;
  const std::span blocks{storage.data(), operation.write.extent.block_count};
  const auto is_corrupt = [](const wire::ReceivedBlock& block) {
    return block.info.state == BlockState::kCorrupt;
  };
  if (!wire::parse_blocks(frame, blocks.size(), storage) ||
      std::ranges::any_of(blocks, is_corrupt)) {
    return false;
  }
  operation.on_blocks(blocks);
  return true;
}

bool is_late(const MemberLink& link) { return link.get_health() != Health::kGood; }

// A volume below its share is served promptly even by a saturated shard, so its own unanswered work
// does not show the saturation. The shard's backlog does, and a read that can go elsewhere leaves
// the shard to those that cannot, such as a degraded stripe's.
std::uint32_t get_load(const MemberLink& link) {
  return link.channel.get_shard_backlog() + link.channel.get_used_credit();
}

// A small difference must not send the reads of all clients to one replica.
bool has_slower_media(const MemberLink& link, const MemberLink& other) {
  return link.channel.get_media_time() > 3 * other.channel.get_media_time() + 200us;
}

bool is_better_replica(const StripeOperation& operation, const MemberLink& link,
                       const MemberLink& other) {
  if (link.get_health() != other.get_health()) return link.get_health() < other.get_health();
  if (operation.is_conforming()) {
    if (has_slower_media(link, other)) return false;
    if (has_slower_media(other, link)) return true;
  }
  return get_load(link) < get_load(other);
}

}  // namespace

bool ReadPath::start_next() {
  if (queued_.empty()) return false;
  renew_ended_lease();
  MemberLink* const replica = choose_replica(queued_.front());
  if (replica == nullptr) {
    if (shares_clock(group_.get_link(0)) || shares_clock(group_.get_link(1)))
      confirm_epoch(queued_.front());
    return false;
  }
  if (lease_.claim_early_renewal(group_.get_time())) renew_lease_early(*replica);

  StripeOperation& operation = take_front(queued_);
  if (free_ids_.empty()) {
    free_ids_.push_back(in_flight_.size());
    in_flight_.emplace_back();
  }
  const std::uint32_t request_id = free_ids_.back();
  free_ids_.pop_back();
  in_flight_[request_id].operation = &operation;
  operation.send_time = group_.get_time();
  send_read(*replica, request_id);
  // The holder must bypass a silent replica, whose next event would be kUnreachable.
  if (replica->get_health() == Health::kSilent) group_.schedule_step(group_.get_time());
  return true;
}

// A hedge keeps the send_time of its read, which extends the lease by less than it could.
void ReadPath::hedge_late_reads() {
  const bool is_first_late = is_late(group_.get_link(0));
  if (is_first_late == is_late(group_.get_link(1))) {
    // No event follows the end of kLate.
    if (std::min(group_.get_link(0).get_health(), group_.get_link(1).get_health()) ==
            Health::kLate &&
        !is_idle())
      group_.schedule_step(group_.get_time() + kHedgeRetryInterval);
    return;
  }
  MemberLink& replica = group_.get_link(is_first_late ? 1 : 0);
  for (std::uint32_t request_id = 0; request_id < in_flight_.size(); ++request_id) {
    const auto& [operation, unanswered_slots] = in_flight_[request_id];
    if (operation == nullptr || !operation->is_conforming() || unanswered_slots[replica.slot])
      continue;
    if (shares_clock(replica)) confirm_epoch(*operation);
    if (can_serve(replica, *operation) && budget_.take_messages(1)) {
      ++hedge_count_;
      send_read(replica, request_id);
    }
  }
}

bool ReadPath::is_waiting_for(std::uint32_t slot) const {
  return std::ranges::any_of(in_flight_, [&](const SentRead& read) {
    return read.operation != nullptr && read.unanswered_slots == 1U << slot;
  });
}

void ReadPath::send_read(MemberLink& replica, std::uint32_t request_id) {
  in_flight_[request_id].unanswered_slots.set(replica.slot);
  StripeOperation& operation = *in_flight_[request_id].operation;
  send_request(replica, operation,
               {.request_id = request_id,
                .lease_end_ns = get_read_deadline_ns(replica, operation).value_or(0)});
}

void ReadPath::send_request(MemberLink& link, StripeOperation& operation,
                            wire::FrameHeader header) {
  header.flags |= operation.take_cap_flags();
  header.priority = operation.priority;
  header.slack_us = operation.slack_us;
  if (operation.kind == StripeOperation::Kind::kList) {
    header.type = wire::MessageType::kList;
    group_.send_request(link, header, {get_object_bytes(operation.make_list_request())});
  } else {
    const Extent& range = operation.write.extent;
    header.type = wire::MessageType::kRead;
    header.credit = operation.kind == StripeOperation::Kind::kRead ? range.block_count : 0;
    group_.send_request(link, header,
                        {get_object_bytes(wire::ReadRequest{range.first_block, header.credit})});
  }
}

std::optional<std::uint64_t> ReadPath::get_read_deadline_ns(
    const MemberLink& replica, const StripeOperation& operation) const {
  // No later holder had written when the read was submitted, however late the replica gets it.
  if (lease_.get_start_time() > operation.enqueue_time_) return UINT64_MAX;
  return shares_clock(replica) ? std::nullopt : get_lease_end_ns(replica);
}

bool ReadPath::shares_clock(const MemberLink& replica) const {
  if (!replica.channel.is_local() || group_.get_grant().capability.is_read_only != 0) return false;
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot)
    if (slot != replica.slot && group_.get_link(slot).channel.is_local()) return false;
  return true;
}

void ReadPath::confirm_epoch(const StripeOperation& operation) {
  if (lease_.get_start_time() > operation.enqueue_time_) return;
  // Only a later time proves that the renewal follows the submission.
  if (group_.get_time() <= operation.enqueue_time_)
    return group_.schedule_step(operation.enqueue_time_ + 1ns);
  for (std::uint32_t slot = 0; slot < group_.get_link_count(); ++slot) {
    MemberLink& link = group_.get_link(slot);
    if (link.renewal_time <= operation.enqueue_time_)
      group_.send_renewal(link, /*flags=*/0, operation.priority);
  }
}

// All members are asked, so that a read waits only for the first two.
void ReadPath::renew_ended_lease() {
  std::optional<TimePoint> reading_time;
  for (const std::uint32_t slot : {0, 1}) {
    const MemberLink& replica = group_.get_link(slot);
    if (!group_.get_pair().contains(slot) || get_lease_end_ns(replica)) continue;
    reading_time = std::max(reading_time, std::optional{replica.shard_clock.get_reading_time()});
  }
  if (!reading_time) return;
  const TimePoint outdated_time =
      std::max(*reading_time, group_.get_time() - lease_.get_duration() / 2);
  for (std::uint32_t slot = 0; slot < group_.get_link_count(); ++slot) {
    MemberLink& link = group_.get_link(slot);
    if (link.renewal_time <= outdated_time)
      group_.send_renewal(link, /*flags=*/0, queued_.front().priority);
  }
}

// The reply to the read counts for `read_replica`, so one other member suffices.
void ReadPath::renew_lease_early(const MemberLink& read_replica) {
  for (const std::uint32_t slot : group_.get_pair().get_slots()) {
    if (slot == read_replica.slot) continue;
    MemberLink& link = group_.get_link(slot);
    const bool is_prompt = !link.is_renewing && !is_late(link);
    group_.send_renewal(is_prompt ? link : group_.get_link(group_.get_pair().excluded_slot));
  }
}

void ReadPath::extend_lease(MemberLink& link, TimePoint send_time) const {
  link.renewal_time = std::max(link.renewal_time, send_time);
  const auto get_renewal_time = [&](std::uint32_t slot) {
    const TimePoint time = group_.get_link(slot).renewal_time;
    // A later holder may have either the candidate or the replaced member in this slot.
    const bool is_joint =
        group_.is_swap_requested() && slot == group_.get_grant().capability.replaced_slot;
    return is_joint ? std::min(time, group_.get_link(wire::kCandidateSlot).renewal_time) : time;
  };
  const auto [earlier, later] = std::minmax({get_renewal_time(0), get_renewal_time(1)});
  lease_.renew(std::clamp(get_renewal_time(wire::kWitnessSlot), earlier, later));  // The median.
}

bool ReadPath::can_serve(const MemberLink& replica, const StripeOperation& operation) const {
  return group_.get_pair().contains(replica.slot) && replica.is_current &&
         (operation.corrupt_slot_mask_ >> replica.slot & 1) == 0 &&
         replica.channel.admits_request(operation.priority, operation.write.extent.block_count) &&
         get_read_deadline_ns(replica, operation);
}

// Equal replicas alternate.
MemberLink* ReadPath::choose_replica(const StripeOperation& operation) {
  preferred_slot_ ^= 1;
  MemberLink* best = nullptr;
  for (const std::uint32_t slot : {preferred_slot_, preferred_slot_ ^ 1}) {
    MemberLink& link = group_.get_link(slot);
    if (can_serve(link, operation) &&
        (best == nullptr || is_better_replica(operation, link, *best)))
      best = &link;
  }
  return best;
}

bool ReadPath::handle_reply(MemberLink& link, const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (link.slot >= wire::kWitnessSlot || header.request_id >= in_flight_.size()) return false;
  SentRead& read = in_flight_[header.request_id];
  if (!read.unanswered_slots[link.slot]) return false;
  if (read.operation != nullptr && !handle_first_reply(*read.operation, link, frame)) return false;
  read.operation = nullptr;
  if (read.unanswered_slots.reset(link.slot).none()) free_ids_.push_back(header.request_id);
  return true;
}

bool ReadPath::handle_first_reply(StripeOperation& operation, MemberLink& link,
                                  const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  const bool is_corrupt = header.result == wire::Result::kCorrupt;
  const bool has_lease_ended = header.result == wire::Result::kLeaseEnded;
  if (!is_corrupt && !has_lease_ended &&
      (header.result != wire::Result::kOk || !deliver_result(operation, frame))) {
    return false;
  }
  if (has_lease_ended) {
    queued_.push_front(operation);
    group_.schedule_step(group_.get_time());
  } else if (is_corrupt) {
    link.has_corrupt_blocks = true;
    // Only a failure that has outlasted a round of repair is final.
    const wire::CorruptionId id{wire::read_body<BlockInfo>(frame).value_or(BlockInfo{}).checksum};
    if (std::exchange(operation.corruption_ids_[link.slot], id) != id)
      operation.repair_round_.reset();
    handle_corruption(operation, link);
  } else {
    extend_lease(link, operation.send_time);
    operation.corrupt_slot_mask_ = 0;
    operation.reply_member_id = link.member_id;
    operation.shard_times = header.shard_times;
    if (operation.is_conforming() && header.data_block_count > 0)
      link.channel.record_media_time(header.shard_times.media_us * 1us);
    complete_read(operation, StatusCode::kOk, header.phase);
  }
  return true;
}

void ReadPath::complete_read(StripeOperation& operation, StatusCode code, qos::Phase phase) {
  barrier_count_ -= operation.is_barrier ? 1 : 0;
  operation.on_completion(code, phase);
}

void ReadPath::handle_corruption(StripeOperation& operation, const MemberLink& link) {
  group_.schedule_step(group_.get_time());
  operation.corrupt_slot_mask_ |= 1U << link.slot;
  if (group_.get_pair().is_clean() && operation.corrupt_slot_mask_ != 0b11) {
    return queued_.push_front(operation);
  }
  operation.corrupt_slot_mask_ = 0;
  const BlockRepair::RoundNumber round =
      operation.repair_round_.value_or(repair_.get_round_number());
  if (repair_.is_exhausted(round)) {
    return complete_read(operation, StatusCode::kCorrupt, qos::Phase::kWeight);
  }
  operation.repair_round_ = round;
  awaiting_repair_.push_back(operation);
}

void ReadPath::retry_in_flight() {
  for (const SentRead& read : in_flight_) {
    if (read.operation != nullptr) queued_.push_front(*read.operation);
  }
  in_flight_.clear();
  free_ids_.clear();
  // The next pair may not contain the replica that a read has yet to try.
  for (StripeOperation& operation : queued_) operation.corrupt_slot_mask_ = 0;
}

void ReadPath::retry_corrupt() { queued_.splice(queued_.begin(), awaiting_repair_); }

void ReadPath::clear() {
  retry_in_flight();
  retry_corrupt();
  while (!queued_.empty()) take_front(queued_).repair_round_.reset();
}

}  // namespace keel::replication
