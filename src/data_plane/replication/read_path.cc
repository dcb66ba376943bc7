#include "data_plane/replication/read_path.h"

#include <algorithm>

namespace keel::replication {
namespace {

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

// A core that is nearly saturated has its queue before the scheduler, where no backlog shows it.
// The typical round trip varies less than the recent one, so a smaller difference counts.
bool has_longer_queue(const MemberLink& link, const MemberLink& other) {
  const Duration round_trip = get_long_round_trip(link);
  const Duration other_round_trip = get_long_round_trip(other);
  if (round_trip > Duration{} && other_round_trip > Duration{}) {
    return round_trip - link.channel.get_base_round_trip() >
           (other_round_trip - other.channel.get_base_round_trip()) * 5 / 4 + kAvoidedQueueDelayMin;
  }
  return link.channel.get_queue_delay() >
         2 * other.channel.get_queue_delay() + kAvoidedQueueDelayMin;
}

bool is_better_replica(const StripeOperation& operation, const MemberLink& link,
                       const MemberLink& other) {
  if (link.get_health() != other.get_health()) return link.get_health() < other.get_health();
  if (operation.is_conforming()) {
    if (has_slower_media(link, other)) return false;
    if (has_slower_media(other, link)) return true;
    if (has_longer_queue(link, other)) return false;
    if (has_longer_queue(other, link)) return true;
    if (const bool needs_packet = link.channel.needs_new_packet();
        needs_packet != other.channel.needs_new_packet())
      return !needs_packet;
  }
  return get_load(link) < get_load(other);
}

}  // namespace

bool ReadPath::start_next() {
  if (queued_.empty()) return false;
  if (confirmer_.needs_no_request(queued_.front())) {
    confirmer_.await_confirmation(take_front(queued_));
    return true;
  }
  MemberLink* const replica = choose_replica(queued_.front());
  if (replica == nullptr) {
    group_.schedule_future_step(queued_.front().get_reservation_time());
    return false;
  }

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
  confirmer_.record_send(operation, *replica);
  // The holder must bypass a silent replica, whose next event would be kUnreachable.
  if (replica->get_health() == Health::kSilent) group_.schedule_step(group_.get_time());
  return true;
}

void ReadPath::hedge_late_reads() {
  const SlotSet replica_slots = group_.get_layout().get_replicas();
  const SlotSet late_slots = group_.filter_slots(replica_slots, is_late);
  if (late_slots.empty() || late_slots == replica_slots) return;
  for (std::uint32_t request_id = 0; request_id < in_flight_.size(); ++request_id) {
    StripeOperation* const operation = in_flight_[request_id].operation;
    if (operation == nullptr || !operation->is_conforming() ||
        !(in_flight_[request_id].unanswered_slots - late_slots).empty())
      continue;
    const SlotSet hedge_slots =
        group_.filter_slots(replica_slots - late_slots,
                            [&](const MemberLink& link) { return can_serve(link, *operation); });
    if (hedge_slots.empty()) continue;
    MemberLink& replica = group_.get_link(hedge_slots.front());
    // Behind a queue that both replicas share, a hedge would only lengthen it.
    if (!replica.channel.has_overtaken(group_.get_link(late_slots.front()).channel))
      return group_.schedule_step(group_.get_time() + replica.channel.get_timeout() / 4);
    const TimePoint long_stall_time = group_.get_link(late_slots.front()).get_long_stall_time();
    if (!budget_.take_messages(1) && group_.get_time() < long_stall_time)
      return group_.schedule_step(long_stall_time);
    ++hedge_count_;
    send_read(replica, request_id);
    confirmer_.record_hedge(*operation);
  }
}

bool ReadPath::is_waiting_for(std::uint32_t slot) const {
  return std::ranges::any_of(in_flight_, [&](const SentRead& read) {
    return read.operation != nullptr && read.unanswered_slots == SlotSet{slot};
  });
}

void ReadPath::send_read(MemberLink& replica, std::uint32_t request_id) {
  in_flight_[request_id].unanswered_slots.insert(replica.slot);
  StripeOperation& operation = *in_flight_[request_id].operation;
  send_request(replica, operation, {.request_id = request_id});
}

void ReadPath::send_request(MemberLink& link, StripeOperation& operation,
                            wire::FrameHeader header) {
  header.flags |= operation.take_cap_flags();
  header.priority = operation.priority;
  header.slack_us = operation.slack_us;
  header.is_reserved = operation.is_reserved_ = operation.charge_reservation(group_.get_time());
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

bool ReadPath::can_serve(const MemberLink& replica, const StripeOperation& operation) const {
  return group_.get_quorum().contains(replica.slot) && replica.is_current &&
         !operation.corrupt_slots_.contains(replica.slot) &&
         replica.channel.has_credit(operation.get_reservation_time() <= group_.get_time());
}

// Equal replicas alternate.
MemberLink* ReadPath::choose_replica(const StripeOperation& operation) {
  const std::uint32_t copy_count = group_.get_layout().get_copy_count();
  const auto get_next_slot = [&](std::uint32_t slot) {
    return slot + 1 >= copy_count ? 0 : slot + 1;
  };
  preferred_slot_ = get_next_slot(preferred_slot_);
  MemberLink* best = nullptr;
  for (std::uint32_t count = 0, slot = preferred_slot_; count < copy_count;
       ++count, slot = get_next_slot(slot)) {
    MemberLink& link = group_.get_link(slot);
    if (can_serve(link, operation) &&
        (best == nullptr || is_better_replica(operation, link, *best)))
      best = &link;
  }
  return best;
}

bool ReadPath::handle_reply(MemberLink& link, const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (header.request_id >= in_flight_.size()) return false;
  SentRead& read = in_flight_[header.request_id];
  if (!read.unanswered_slots.contains(link.slot)) return false;
  if (read.operation != nullptr && !handle_first_reply(*read.operation, link, frame)) return false;
  read.operation = nullptr;
  read.unanswered_slots.erase(link.slot);
  if (read.unanswered_slots.empty()) free_ids_.push_back(header.request_id);
  return true;
}

bool ReadPath::handle_first_reply(StripeOperation& operation, MemberLink& link,
                                  const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  const bool is_corrupt = header.result == wire::Result::kCorrupt;
  if (!is_corrupt && (header.result != wire::Result::kOk || !deliver_result(operation, frame))) {
    return false;
  }
  if (is_corrupt) {
    link.has_corrupt_blocks = true;
    // Only a failure that has outlasted a round of repair is final.
    const wire::CorruptionId id{wire::read_body<BlockInfo>(frame).value_or(BlockInfo{}).checksum};
    if (std::exchange(operation.corruption_ids_[link.slot], id) != id)
      operation.repair_round_.reset();
    handle_corruption(operation, link);
  } else {
    operation.corrupt_slots_ = {};
    operation.reply_member_id = link.member_id;
    operation.shard_times = header.shard_times;
    if (operation.is_conforming() && !frame.data.empty())
      link.channel.record_media_time(header.shard_times.media_us * 1us);
    barrier_count_ -= operation.is_barrier ? 1 : 0;
    confirmer_.record_result(operation, link, header.phase);
  }
  return true;
}

void ReadPath::complete_read(StripeOperation& operation, StatusCode code, qos::Phase phase) {
  barrier_count_ -= operation.is_barrier ? 1 : 0;
  operation.on_completion(code, phase);
}

void ReadPath::handle_corruption(StripeOperation& operation, const MemberLink& link) {
  group_.schedule_step(group_.get_time());
  operation.corrupt_slots_.insert(link.slot);
  if (!(group_.get_quorum().get_replicas() - operation.corrupt_slots_).empty()) {
    return queued_.push_front(operation);
  }
  operation.corrupt_slots_ = {};
  if (repair_.is_waiting_for_origin()) operation.repair_round_.reset();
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
  // The next quorum may not contain the replica that a read has yet to try.
  for (StripeOperation& operation : queued_) operation.corrupt_slots_ = {};
}

void ReadPath::retry_corrupt() { queued_.splice(queued_.begin(), awaiting_repair_); }

void ReadPath::clear() {
  retry_in_flight();
  retry_corrupt();
  confirmer_.clear();
  while (!queued_.empty()) take_front(queued_).repair_round_.reset();
}

}  // namespace keel::replication
