#include "data_plane/replication/takeover.h"

#include <algorithm>

namespace keel::replication {
namespace {

// Two promises suffice, but the third exposes a member whose disk was rolled back.
constexpr Duration kThirdPromiseTimeout = 200ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

bool Takeover::Promise::has_in_tail(Sequence sequence) const {
  return std::ranges::binary_search(tail, sequence, {}, &Extent::sequence);
}

std::optional<std::vector<Write>> Takeover::recover_history() {
  if (group_.get_time() < retry_time_) {
    group_.schedule_step(retry_time_);
    return std::nullopt;
  }
  if (!history_) {
    request_promises();
    if (!has_enough_promises()) return std::nullopt;
    history_ = choose_history();
  }
  History& history = *history_;
  if (!read_tail(history)) return std::nullopt;

  group_.adopt_history(history.settled_through, history.delta_base);
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    const auto& promise = members_[slot].promise;
    group_.get_link(slot).is_current =
        promise && (promise->settled_through == history.settled_through ||
                    promise->has_in_tail(history.settled_through));
  }
  return std::move(history.writes);
}

void Takeover::request_promises() {
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    MemberLink& link = group_.get_link(slot);
    MemberProgress& member = members_[slot];
    if (member.promise || member.is_waiting || !link.is_usable()) continue;
    member.is_waiting = true;
    group_.send_request(link, {.type = wire::MessageType::kPromise});
  }
}

bool Takeover::has_enough_promises() {
  unsigned promise_count = 0;
  bool is_promise_expected = false;
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    if (members_[slot].promise) {
      ++promise_count;
    } else {
      is_promise_expected |= group_.get_link(slot).is_healthy();
    }
  }
  if (promise_count < 2) return false;
  third_promise_deadline_ =
      std::min(third_promise_deadline_, group_.get_time() + kThirdPromiseTimeout);
  if (!is_promise_expected || group_.get_time() >= third_promise_deadline_) return true;
  group_.schedule_step(third_promise_deadline_);
  return false;
}

Takeover::History Takeover::choose_history() const {
  History history;
  // A replica of a clone may lack its origin.
  history.settled_through = history.delta_base = group_.get_grant().capability.origin.sequence;
  ViewId highest_view_id{};
  for (const MemberProgress& member : members_) {
    if (!member.promise) continue;
    const Promise& promise = *member.promise;
    history.settled_through = std::max(history.settled_through, promise.settled_through);
    history.delta_base = std::max(history.delta_base, promise.delta_base);
    // The highest view decides, not the longest tail: a longer tail of an older view holds writes
    // that a later holder has already read as absent. Within one view, the longer tail extends the
    // shorter, so preferring it keeps an acknowledged write that one member has lost.
    const bool is_longer =
        !promise.tail.empty() &&
        (history.tail.empty() || promise.tail.back().sequence > history.tail.back().sequence);
    if (promise.accepted_view_id > highest_view_id ||
        (promise.accepted_view_id == highest_view_id && is_longer)) {
      highest_view_id = promise.accepted_view_id;
      history.tail = promise.tail;
    }
  }
  std::erase_if(history.tail,
                [&](const Extent& extent) { return extent.sequence <= history.settled_through; });
  return history;
}

bool Takeover::read_tail(History& history) {
  while (history.writes.size() < history.tail.size() &&
         history.tail[history.writes.size()].kind != ExtentKind::kData) {
    history.writes.push_back({.extent = history.tail[history.writes.size()]});
  }
  if (history.writes.size() == history.tail.size()) return true;

  const Extent& extent = history.tail[history.writes.size()];
  unsigned promise_count = 0;
  unsigned copy_count = 0;
  bool is_unreadable = false;
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    MemberProgress& member = members_[slot];
    if (!member.promise) continue;
    ++promise_count;
    if (!member.promise->has_in_tail(extent.sequence)) continue;
    ++copy_count;
    MemberLink& link = group_.get_link(slot);
    if (member.unreadable_sequence == extent.sequence) {
      is_unreadable = true;
    } else if (link.is_usable() && link.get_health() < Health::kSilent) {
      if (std::exchange(member.is_waiting, true)) return false;
      group_.send_request(link, {.type = wire::MessageType::kReadTail,
                                 .credit = static_cast<std::uint8_t>(extent.block_count),
                                 .request_id = to_integer(extent.sequence)});
      return false;
    }
  }
  // A write that only one of all three members has was never acknowledged, nor were later ones.
  if (is_unreadable && copy_count == 1 && promise_count == wire::kMemberCount) return true;

  // Start again, with whichever members answer then.
  for (MemberProgress& member : members_) member = {.is_waiting = member.is_waiting};
  history_.reset();
  third_promise_deadline_ = kNever;
  retry_time_ = group_.get_time() + kRetryDelay;
  group_.schedule_step(retry_time_);
  return false;
}

void Takeover::handle_reply(MemberLink& link, const wire::Frame& frame) {
  MemberProgress& member = members_[link.slot];
  member.is_waiting = false;
  if (frame.header.type == wire::MessageType::kReadTail) {
    if (history_) handle_tail_write(link, frame, *history_);
    return;
  }
  auto promise = wire::parse_promise(frame);
  if (frame.header.result != wire::Result::kOk || !promise) return group_.penalize_link(link);
  // The history is chosen from one set of promises, so a late one is requested again if needed.
  if (history_) return;
  member.promise = {.settled_through = frame.header.settled_through,
                    .delta_base = frame.header.delta_base,
                    .accepted_view_id = promise->status.accepted_view_id,
                    .tail = std::move(promise->tail)};
}

void Takeover::handle_tail_write(MemberLink& link, const wire::Frame& frame, History& history) {
  if (history.writes.size() == history.tail.size()) return;
  const Extent& extent = history.tail[history.writes.size()];
  if (Sequence{frame.header.request_id} != extent.sequence) return;

  wire::ReceivedBlocks blocks;
  if (frame.header.result == wire::Result::kCorrupt) {
    members_[link.slot].unreadable_sequence = extent.sequence;
  } else if (frame.header.result != wire::Result::kOk ||
             frame.header.data_block_count != extent.block_count ||
             !wire::parse_blocks(frame, extent.block_count, blocks)) {
    group_.penalize_link(link);
  } else {
    Write& write = history.writes.emplace_back();
    write.extent = extent;
    write.data = buffer_pool_.copy(frame.data);
    for (std::uint32_t index = 0; index < extent.block_count; ++index) {
      write.checksums[index] = blocks[index].info.checksum;
    }
  }
}

void Takeover::handle_reset(const MemberLink& link) {
  if (link.slot < wire::kMemberCount) members_[link.slot].is_waiting = false;
}

}  // namespace keel::replication
