#include "control_plane/controller/logic/repair/absent_members.h"

#include <fmt/format.h>

namespace keel::controller {
namespace {

constexpr std::size_t kAbandonedMemberCountMax = 8;

const Member* find_awaited_member(const StripeRecord& stripe) {
  if (!stripe.awaited_member) return nullptr;
  const std::optional<std::uint32_t> slot = stripe.find_slot(stripe.awaited_member->member_id);
  return slot ? &stripe.members[*slot] : nullptr;
}

// A store serves only with its recorded first_generation, and the takeover's report followed its
// promises. So those are from stores that have been open since before the volume's first lease. If
// none has a write, none was acknowledged, whatever happens to the stores afterwards.
bool is_provably_unwritten(const ClusterState& state, const StripeRecord& stripe,
                           const Member& awaited) {
  if (!stripe.initial_generations ||
      stripe.awaited_member.value().last_sequence != stripe.origin_sequence)
    return false;
  for (const std::uint32_t slot : stripe.get_layout().get_members()) {
    const Member& member = stripe.members[slot];
    const StoreEntry& store = state.get_store(member.store_id);
    const bool has_stayed_open =
        store.record.first_generation == (*stripe.initial_generations)[slot];
    if (&member != &awaited && (!store.is_current || member.is_lost || !has_stayed_open))
      return false;
  }
  return true;
}

bool is_destroyed(const ClusterState& state, const Member& member) {
  const StoreEntry& store = state.get_store(member.store_id);
  return member.is_lost || store.node_state == api::NodeState::kRemoved ||
         (member.is_given_up && !store.is_current);
}

// Makes room for `added`. The first takeover of an absence is the one that may have left writes
// out, and the takeover of `added` may need another member's entry too.
void drop_abandoned_member(std::vector<wire::AbsentMember>& members,
                           const wire::AbsentMember& added) {
  const auto is_dispensable = [&](const wire::AbsentMember& entry) {
    const bool is_first =
        &*std::ranges::find(members, entry.member_id, &wire::AbsentMember::member_id) == &entry;
    return !is_first &&
           (entry.lease_epoch != added.lease_epoch || entry.member_id == added.member_id);
  };
  const auto entry = std::find_if(members.rbegin(), members.rend(), is_dispensable);
  members.erase(std::prev(entry == members.rend() ? members.end() : entry.base()));
}

}  // namespace

void record_initial_generations(const ClusterState& state, VolumeRecord& volume) {
  if (volume.lease.get_last_epoch() != LeaseEpoch{} || volume.is_reader) return;
  for (StripeRecord& stripe : volume.stripes) {
    std::ranges::transform(stripe.members, std::back_inserter(stripe.initial_generations.emplace()),
                           [&](const Member& member) {
                             return state.get_store(member.store_id).record.first_generation;
                           });
    // Until the first report. is_provably_unwritten serves a takeover before any write.
    std::ranges::copy(*stripe.initial_generations, stripe.confirmed_generations.begin());
  }
}

void apply_absences(const wire::StripeReport& report, StripeRecord& stripe) {
  stripe.awaited_member = report.awaited_member;
  std::erase_if(stripe.abandoned_members, [&](const wire::AbsentMember& absence) {
    const std::optional<std::uint32_t> slot = stripe.find_slot(absence.member_id);
    return !slot || (report.is_available && !report.swap_membership_version &&
                     !report.excluded_slots.contains(*slot));
  });
}

void add_abandoned_members(std::span<const wire::AbsentMember> absences, StripeRecord& stripe) {
  std::vector<wire::AbsentMember>& members = stripe.abandoned_members;
  for (const wire::AbsentMember& absence : absences) {
    if (std::ranges::count(members, absence) > 0) continue;
    if (members.size() >= kAbandonedMemberCountMax) drop_abandoned_member(members, absence);
    members.push_back(absence);
  }
}

std::optional<std::string> describe_takeover_wait(const Context& context,
                                                  const StripeRecord& stripe) {
  const Member* const member = find_awaited_member(stripe);
  if (member == nullptr) return std::nullopt;
  const std::string& node_name = context.state.get_store(member->store_id).node_name;
  std::string_view advice = "start that node, or run `keel node remove` if it will not return";
  if (context.is_reachable(*member)) {
    advice = "that node is up, so check the network between it and the holder";
  } else if (const NodeEntry* node = context.state.find_node(node_name);
             node != nullptr && context.is_up(*node)) {
    advice = "that node is up, so repair or replace its disk, or wait for replacement_timeout";
  }
  return fmt::format("its takeover waits for node \"{}\", which may {}; {}", node_name,
                     stripe.may_have_two_copies ? "still serve a holder from before the restore"
                                                : "have the only intact copy of a write",
                     advice);
}

std::optional<StripeRecord> abandon_awaited_member(const Context& context,
                                                   const StripeRecord& stripe) {
  const Member* const member = find_awaited_member(stripe);
  if (member == nullptr) return std::nullopt;
  // Two members that are merely silent may still serve the unknown holder.
  if (stripe.may_have_two_copies && !is_destroyed(context.state, *member)) return std::nullopt;
  // A maintenance prevents a rebuild, but must not block I/O for ever.
  const bool has_timed_out = context.has_timed_out(
      context.state.get_store(member->store_id).heartbeat_time, context.policy.replacement_timeout);
  if (!member->is_given_up && !member->is_lost && !has_timed_out &&
      !is_provably_unwritten(context.state, stripe, *member)) {
    return std::nullopt;
  }
  StripeRecord changed = stripe;
  add_abandoned_members(std::array{*changed.awaited_member.take_value()}, changed);
  changed.grant_revision = kCommitRevision;
  return changed;
}

}  // namespace keel::controller
