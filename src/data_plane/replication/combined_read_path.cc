#include "data_plane/replication/combined_read_path.h"

#include <algorithm>

namespace keel::replication {
namespace {

using Kind = StripeOperation::Kind;

// Both functions return false if the replica has a write above the witness's delta_base that the
// witness lacks. The replica has then diverged.
bool deliver_blocks(StripeOperation& operation, const wire::Frame& replica,
                    const wire::Frame& witness) {
  const std::uint32_t block_count = operation.write.extent.block_count;
  wire::ReceivedBlocks blocks;
  wire::ReceivedBlocks newer_blocks;
  if (!wire::parse_blocks(replica, block_count, blocks) ||
      !wire::parse_blocks(witness, block_count, newer_blocks)) {
    return false;
  }
  for (std::uint32_t index = 0; index < block_count; ++index) {
    if (newer_blocks[index].info.sequence > witness.header.delta_base) {
      blocks[index] = newer_blocks[index];
    } else if (blocks[index].info.sequence > witness.header.delta_base) {
      return false;
    }
    if (blocks[index].info.state == BlockState::kCorrupt) return false;
  }
  operation.on_blocks({blocks.data(), block_count});
  return true;
}

bool deliver_list(StripeOperation& operation, const wire::Frame& replica,
                  const wire::Frame& witness) {
  const auto older_list = wire::parse_list(replica, operation.make_list_request());
  const auto newer_list = wire::parse_list(witness, operation.make_list_request());
  if (!older_list || !newer_list) return false;
  wire::ReceivedList list;
  list.next_block = std::min(older_list->next_block, newer_list->next_block);
  const auto add_part = [&](Extent extent, std::uint64_t first_block, std::uint64_t end_block) {
    end_block = std::min({end_block, extent.get_end_block(), list.next_block});
    extent.first_block = std::max(first_block, extent.first_block);
    if (extent.first_block >= end_block) return false;
    extent.block_count = end_block - extent.first_block;
    list.extents.push_back(extent);
    return true;
  };
  bool has_diverged = false;
  std::uint64_t gap_start = 0;
  const auto fill_gap = [&](std::uint64_t gap_end) {
    for (auto older =
             std::ranges::upper_bound(older_list->extents, gap_start, {}, &Extent::get_end_block);
         older != older_list->extents.end() && add_part(*older, gap_start, gap_end); ++older) {
      has_diverged |= older->sequence > witness.header.delta_base;
    }
  };
  for (const Extent& newer : newer_list->extents) {
    if (newer.sequence <= witness.header.delta_base) continue;
    fill_gap(newer.first_block);
    add_part(newer, 0, list.next_block);
    gap_start = newer.get_end_block();
  }
  fill_gap(list.next_block);
  if (!has_diverged) operation.on_list(list);
  return !has_diverged;
}

}  // namespace

void CombinedReadPath::start(const MemberLink& replica) {
  if (replica_slot_ != replica.slot) stop();
  replica_slot_ = replica.slot;
  while (!deferred_.empty()) reads_.return_operation(take_front(deferred_));
}

void CombinedReadPath::stop() {
  replica_slot_.reset();
  for (const auto& [request_id, attempt] : std::exchange(attempts_, {}))
    reads_.return_operation(*attempt.operation);
  while (!deferred_.empty()) reads_.return_operation(take_front(deferred_));
}

void CombinedReadPath::send_requests() {
  if (!replica_slot_) return;
  const SlotSet slots = group_.get_layout().get_witnesses().with(*replica_slot_);
  // During a swap, they may not be a majority of the new membership.
  if (group_.filter_slots(slots, &MemberLink::is_reachable) != slots ||
      group_.make_quorum(slots).is_joint())
    return stop();
  const auto has_credit = [](const MemberLink& link) { return link.channel.has_credit(); };
  while (reads_.has_queued() && group_.filter_slots(slots, has_credit) == slots) {
    StripeOperation& operation = reads_.take_operation();
    if (operation.needs_current_replica) {
      deferred_.push_back(operation);
      continue;
    }
    operation.send_time = group_.get_time();
    attempts_[next_request_id_] = {&operation, slots};
    for (const std::uint32_t slot : slots) {
      reads_.send_request(group_.get_link(slot), operation,
                          {.flags = wire::kFlagPartial, .request_id = next_request_id_});
    }
    ++next_request_id_;
  }
}

bool CombinedReadPath::handle_reply(const MemberLink& link, const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if ((header.type != wire::MessageType::kRead && header.type != wire::MessageType::kList) ||
      header.request_id < kFirstRequestId) {
    return false;
  }
  const auto entry = attempts_.find(header.request_id);
  if (entry == attempts_.end()) return true;
  Attempt& pending = entry->second;
  pending.unanswered_slots.erase(link.slot);
  std::optional<Reply>& reply = link.is_witness ? pending.witness_reply : pending.replica_reply;
  if (!reply || header.settled_through > reply->header.settled_through)
    reply = Reply{
        header, {frame.body.begin(), frame.body.end()}, {frame.data.begin(), frame.data.end()}};
  if (header.result == wire::Result::kOk && !pending.unanswered_slots.empty()) return true;

  const Attempt attempt = std::move(attempts_.extract(entry).mapped());
  StripeOperation& operation = *attempt.operation;
  if (header.result == wire::Result::kStaleView) {
    reads_.return_operation(operation);  // The holder has proposed another view since.
    group_.schedule_step(group_.get_time());
  } else if (header.result == wire::Result::kOk && deliver_result(attempt)) {
    operation.reply_member_id = link.member_id;
    operation.shard_times = header.shard_times;
    reads_.complete_read(operation, StatusCode::kOk, header.phase);
  } else {
    deferred_.push_back(operation);
  }
  return true;
}

bool CombinedReadPath::deliver_result(const Attempt& attempt) const {
  StripeOperation& operation = *attempt.operation;
  if (operation.kind == Kind::kLeaseCheck) return true;
  const wire::Frame replica = attempt.replica_reply->get_frame();
  const wire::Frame witness = attempt.witness_reply->get_frame();
  if (witness.header.settled_through < group_.get_settled_through() ||
      replica.header.settled_through < witness.header.delta_base) {
    return false;
  }
  return operation.kind == Kind::kList ? deliver_list(operation, replica, witness)
                                       : deliver_blocks(operation, replica, witness);
}

}  // namespace keel::replication
