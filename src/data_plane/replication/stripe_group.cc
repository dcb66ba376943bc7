#include "data_plane/replication/stripe_group.h"

#include <algorithm>
#include <tuple>

#include "common/base/assert.h"
#include "data_plane/transport/connection_pool.h"
#include "data_plane/wire/view_id.h"

namespace keel::replication {
namespace {

constexpr Duration kErrorPenalty = 100ms;

}  // namespace

StripeGroup::StripeGroup(transport::ConnectionPool& pool, LinkObserver& observer, Timer& timer,
                         const qos::ServiceCounters& counters, const wire::StripeGrant& grant)
    : pool_(&pool),
      failure_detector_(pool.get_failure_timeout()),
      timers_(&pool.get_timers()),
      observer_(observer),
      timer_(timer),
      counters_(&counters),
      view_id_(wire::make_first_view_id(grant.capability.lease_epoch, grant.attach_epoch)),
      quorum_(grant.capability.get_layout(), grant.capability.get_layout().get_replicas()),
      settled_through_(grant.capability.origin.sequence),
      delta_base_(settled_through_) {
  set_grant(grant);
}

RandomEngine& StripeGroup::get_random() const { return pool_->get_random(); }

void StripeGroup::set_grant(const wire::StripeGrant& grant) {
  const QuorumLayout layout = grant.capability.get_layout();
  const bool has_new_membership = grant.membership_version > grant_.membership_version;
  if (has_new_membership) {
    // The requested swap was conditional on the old version, so its outcome is now definite.
    is_swap_requested_ = false;
    // Only an answer confirms a read under the new membership, so waiting reads must ask again.
    for (const auto& link : links_)
      if (link) link->checked_read_count = link->confirmed_read_count = 0;
  }
  grant_ = grant;
  auto old_links = std::move(links_);
  link_slots_ = layout.get_members();
  if (grant.capability.has_candidate()) link_slots_.insert(kCandidateSlot);
  for (const std::uint32_t slot : link_slots_) {
    const MemberId member_id = grant.capability.members[slot].member_id;
    const auto old_link = std::ranges::find_if(
        old_links, [&](const auto& link) { return link && link->member_id == member_id; });
    links_[slot] = old_link != old_links.end()
                       ? std::move(*old_link)
                       : std::make_unique<MemberLink>(*pool_, observer_,
                                                      grant.capability.lease_epoch, member_id);
    links_[slot]->slot = slot;
    links_[slot]->is_witness = layout.is_witness(get_role_slot(*links_[slot]));
    for (const wire::MemberProgress& progress : grant.member_progress)
      if (progress.member_id == member_id) links_[slot]->earlier_progress = progress;
    links_[slot]->absences.clear();
    for (const wire::AbsentMember& absence : grant.abandoned_members)
      if (absence.member_id == member_id) links_[slot]->absences.push_back(absence);
  }
  // The links have changed slots.
  if (layout != get_layout() || (has_new_membership && quorum_.is_joint())) abandon_view(layout);
  if (is_connected_) connect();
}

// Reports name the replicas outside quorum_ as stale.
void StripeGroup::abandon_view(QuorumLayout layout) {
  const SlotSet current_slots = filter_slots(layout.get_replicas(), &MemberLink::is_current);
  view_id_ = get_successor(view_id_);
  quorum_ = {layout, current_slots | layout.get_witnesses()};
  quorum_ = make_quorum(quorum_.get_members());
  is_view_accepted_ = false;
}

void StripeGroup::adopt_history(Sequence settled_through, Sequence delta_base) {
  KEEL_ASSERT(!is_view_accepted_ && settled_through >= settled_through_);
  settled_through_ = settled_through;
  delta_base_ = delta_base;
}

void StripeGroup::propose_view(Quorum quorum) {
  KEEL_ASSERT(get_layout().is_majority(quorum.get_slots())
                  ? quorum == make_quorum(quorum.get_members()) && is_majority_after_swap(quorum)
                  : quorum.contains(kCandidateSlot));
  view_id_ = get_successor(view_id_);
  quorum_ = quorum;
  is_view_accepted_ = false;
}

// A witness that missed the takeover may have dropped adopted writes. Their second copy is then in
// the stale replica's tail, which a repair reads only once delta_base has settled it.
void StripeGroup::accept_view(Sequence member_delta_base) {
  KEEL_ASSERT(!is_view_accepted_ && !is_provisional());
  is_view_accepted_ = has_served_ = true;
  delta_base_ = std::max(delta_base_, member_delta_base);
  settle_write(settled_through_);
}

void StripeGroup::settle_write(Sequence sequence) {
  KEEL_ASSERT(is_view_accepted_ && sequence >= settled_through_);
  settled_through_ = sequence;
  if (quorum_.is_clean()) delta_base_ = sequence;
}

// Only a member outside the quorum is replaced, so that the quorum is a majority of the old and of
// the new membership.
void StripeGroup::request_swap() {
  KEEL_ASSERT(is_view_accepted_ &&
              (grant_.leaving_slots || (grant_.capability.has_candidate() &&
                                        !quorum_.contains(grant_.capability.replaced_slot))));
  is_swap_requested_ = true;
  KEEL_ASSERT(is_majority_after_swap(quorum_));
}

void StripeGroup::request_provisional_swap() {
  KEEL_ASSERT(has_served_ && is_provisional());
  is_swap_requested_ = true;
}

// make_quorum covers a swap that replaces a member. One that adds a replica needs no rule: any
// three of the four members include one of any two of the present three.
bool StripeGroup::is_majority_after_swap(Quorum option) const {
  const std::optional<SlotSet> remaining_slots = find_remaining_slots();
  return !remaining_slots || (option.get_slots() & *remaining_slots).size() >= kCopyCountMin;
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
    link->checked_read_count = 0;
  }
}

void StripeGroup::enter_core(transport::ConnectionPool& pool,
                             const qos::ServiceCounters& counters) {
  KEEL_ASSERT(!is_connected_);
  pool_ = &pool;
  timers_ = &pool.get_timers();
  counters_ = &counters;
  failure_detector_ = rpc::FailureDetector{pool.get_failure_timeout()};
  for (const std::uint32_t slot : link_slots_) links_[slot]->enter_core(pool);
}

Quorum StripeGroup::make_quorum(SlotSet member_slots) const {
  const QuorumLayout layout = get_layout();
  SlotSet slots = Quorum{layout, member_slots}.is_clean() ? layout.get_replicas() : member_slots;
  if (is_swap_requested_ && !grant_.leaving_slots &&
      slots.contains(grant_.capability.replaced_slot))
    slots.insert(kCandidateSlot);
  return {layout, slots};
}

// Among equals, it has the most replicas, and then the most witnesses. A witness beyond the
// majority stays current, so that the next failure needs no sync. See journal/three-copies.md.
std::optional<Quorum> StripeGroup::choose_quorum() const {
  const QuorumLayout layout = get_layout();
  std::optional<Quorum> best;
  std::tuple<QuorumDefects, std::uint32_t, std::uint32_t> best_rank;
  for (std::uint32_t mask = 1; mask < layout.get_members().get_mask(); ++mask) {
    const SlotSet member_slots = layout.get_members() - SlotSet::from_mask(mask);
    if (!layout.is_majority(member_slots)) continue;
    const Quorum option = make_quorum(member_slots);
    if (!is_usable(option)) continue;
    const std::tuple rank{count_defects(option), option.get_excluded_replicas().size(),
                          option.get_excluded_members().size()};
    if (!best || rank < best_rank) {
      best = option;
      best_rank = rank;
    }
  }
  return best;
}

bool StripeGroup::is_usable(Quorum option) const {
  return is_majority_after_swap(option) &&
         std::ranges::all_of(option.get_slots(),
                             [&](std::uint32_t slot) { return links_[slot]->is_usable(); });
}

QuorumDefects StripeGroup::count_defects(Quorum option) const {
  QuorumDefects defects;
  for (const std::uint32_t slot : option.get_slots()) {
    const MemberLink& link = *links_[slot];
    // A witness needs only the writes above delta_base_.
    const bool needs_no_writes = link.is_witness && delta_base_ == settled_through_;
    defects.silent_count += link.get_health() >= Health::kSilent ? 1 : 0;
    defects.unhealthy_count += link.is_healthy() ? 0 : 1;
    defects.stale_count += link.is_current || needs_no_writes ? 0 : 1;
    defects.recently_slow_count += link.was_recently_slow() ? 1 : 0;
    defects.slow_count += link.is_slow() ? 1 : 0;
  }
  return defects;
}

void StripeGroup::judge_members() {
  std::array<rpc::ClientConnection*, kCandidateSlot + 1> connections{};
  for (const std::uint32_t slot : link_slots_)
    connections[slot] = links_[slot]->channel.get_connection();
  schedule_step(failure_detector_.update(connections, get_layout().get_copy_count(), get_time()));
  for (const std::uint32_t slot : link_slots_)
    links_[slot]->channel.set_verdict(failure_detector_.get_verdict(slot));
}

void StripeGroup::penalize_link(MemberLink& link) {
  link.retry_time = get_time() + kErrorPenalty + draw_duration(get_random(), kErrorPenalty);
  schedule_step(get_time());
}

wire::FrameHeader StripeGroup::complete_header(wire::FrameHeader header) const {
  header.view_id = view_id_;
  header.settled_through = settled_through_;
  header.delta_base = delta_base_;
  header.counters = *counters_;
  return header;
}

void StripeGroup::send_request(MemberLink& link, wire::FrameHeader header,
                               std::initializer_list<Bytes> body, const Buffer& data) {
  link.channel.send(complete_header(header), body, data);
}

void StripeGroup::send_write(MemberLink& link, wire::FrameHeader header, const Write& write,
                             Sequence previous_sequence) {
  const wire::WriteRequest request{write.extent, previous_sequence};
  const std::uint32_t block_count = write.extent.get_data_block_count();
  header.credit = block_count;
  send_request(
      link, header,
      {get_object_bytes(request), std::as_bytes(std::span{write.checksums.data(), block_count})},
      write.data);
}

void StripeGroup::send_renewal(MemberLink& link, wire::Flags flags) {
  if (link.is_renewing || !link.is_usable()) return;
  link.is_renewing = true;
  if (has_served_) flags |= wire::kFlagConfirm;
  send_request(link, {.type = wire::MessageType::kRenew, .flags = flags});
}

}  // namespace keel::replication
