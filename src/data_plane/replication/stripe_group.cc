#include "data_plane/replication/stripe_group.h"

#include <algorithm>

#include "data_plane/transport/connection_pool.h"
#include "data_plane/wire/view_id.h"

namespace keel::replication {
namespace {

constexpr Duration kErrorPenalty = 100ms;

}  // namespace

StripeGroup::StripeGroup(transport::ConnectionPool& pool, LinkObserver& observer, Timer& timer,
                         const qos::ServiceCounters& counters, const wire::StripeGrant& grant)
    : view_id(wire::make_first_view_id(grant.capability.lease_epoch, grant.attach_epoch)),
      settled_through(grant.capability.origin.sequence),
      delta_base(settled_through),
      pool_(pool),
      timers_(pool.get_timers()),
      observer_(observer),
      timer_(timer),
      counters_(counters) {
  set_grant(grant);
}

RandomEngine& StripeGroup::get_random() const { return pool_.get_random(); }

void StripeGroup::set_grant(const wire::StripeGrant& grant) {
  grant_ = grant;
  auto old_links = std::move(links_);
  for (std::uint32_t slot = 0; slot < wire::kSlotCount; ++slot) {
    if (slot == wire::kCandidateSlot && !grant.capability.has_candidate()) continue;
    const MemberId member_id = grant.capability.members[slot].member_id;
    const auto old_link = std::ranges::find_if(
        old_links, [&](const auto& link) { return link && link->member_id == member_id; });
    links_[slot] = old_link != old_links.end()
                       ? std::move(*old_link)
                       : std::make_unique<MemberLink>(pool_, observer_,
                                                      grant.capability.lease_epoch, member_id);
    links_[slot]->slot = slot;
    for (const wire::MemberProgress& progress : grant.member_progress)
      if (progress.member_id == member_id) links_[slot]->earlier_progress = progress;
  }
  if (is_connected_) connect();
}

void StripeGroup::connect() {
  is_connected_ = true;
  for (const auto& link : links_) {
    if (!link) continue;
    link->channel.open({.endpoint = grant_.endpoints[link->slot],
                        .member_id = link->member_id,
                        .capability = grant_.capability,
                        .signature = grant_.member_signatures[link->slot]});
  }
}

void StripeGroup::disconnect() {
  is_connected_ = false;
  for (const auto& link : links_) {
    if (!link) continue;
    link->channel.close();
    link->is_renewing = false;
  }
}

Pair StripeGroup::make_pair(std::uint32_t excluded_slot) const {
  return {excluded_slot, is_swap_requested && excluded_slot != grant_.capability.replaced_slot};
}

std::optional<Pair> StripeGroup::choose_pair() const {
  std::optional<Pair> best;
  for (const Pair option : {make_pair(wire::kWitnessSlot), make_pair(0), make_pair(1)}) {
    if (is_usable(option) && (!best || count_defects(option) < count_defects(*best))) best = option;
  }
  return best;
}

std::optional<std::uint32_t> StripeGroup::find_stalled_replica() const {
  if (!pair.is_clean()) return std::nullopt;
  for (const std::uint32_t slot : {0, 1}) {
    if (links_[slot]->channel.get_lateness() == transport::Lateness::kStalled) return slot;
  }
  return std::nullopt;
}

bool StripeGroup::is_usable(Pair option) const {
  return std::ranges::all_of(
      option.get_slots(), [&](std::uint32_t slot) { return links_[slot]->is_usable(get_time()); });
}

PairDefects StripeGroup::count_defects(Pair option) const {
  const TimePoint now = get_time();
  PairDefects defects;
  for (const std::uint32_t slot : option.get_slots()) {
    const MemberLink& link = *links_[slot];
    // A witness needs only the writes above delta_base.
    const bool needs_no_writes =
        get_role_slot(link) == wire::kWitnessSlot && delta_base == settled_through;
    defects.dead_count += link.is_alive(now) ? 0 : 1;
    defects.unhealthy_count += link.is_healthy(now) ? 0 : 1;
    defects.stale_count += link.is_current || needs_no_writes ? 0 : 1;
    defects.often_slow_count += link.is_often_slow(now) ? 1 : 0;
    defects.slow_count += link.is_slow() ? 1 : 0;
  }
  return defects;
}

void StripeGroup::penalize(MemberLink& link) {
  link.retry_time = get_time() + kErrorPenalty + draw_duration(get_random(), kErrorPenalty);
  step_at(get_time());
}

wire::FrameHeader StripeGroup::complete_header(wire::FrameHeader header) const {
  header.view_id = view_id;
  header.settled_through = settled_through;
  header.delta_base = delta_base;
  header.counters = counters_;
  return header;
}

void StripeGroup::send(MemberLink& link, wire::FrameHeader header,
                       std::initializer_list<Bytes> body, Bytes data) {
  link.channel.send(complete_header(header), body, data);
}

void StripeGroup::send_write(MemberLink& link, wire::FrameHeader header, const Write& write,
                             Sequence previous_sequence) {
  const wire::WriteRequest request{write.extent, previous_sequence};
  const std::uint32_t block_count = write.extent.get_data_block_count();
  header.credit = block_count;
  send(link, header,
       {get_object_bytes(request), std::as_bytes(std::span{write.checksums.data(), block_count})},
       write.data.get_bytes());
}

void StripeGroup::renew(MemberLink& link, std::uint8_t flags, qos::Priority priority) {
  if (link.is_renewing || !link.is_usable(get_time())) return;
  link.is_renewing = true;
  send(link, {.type = wire::MessageType::kRenew,
              .flags = flags,
              .request_id = wire::to_nanoseconds(get_time()),
              .priority = priority});
}

}  // namespace keel::replication
