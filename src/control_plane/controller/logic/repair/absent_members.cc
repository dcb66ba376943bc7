#include "control_plane/controller/logic/repair/absent_members.h"

namespace keel::controller {
namespace {

constexpr std::size_t kAbandonedMemberCountMax = 8;

}  // namespace

void apply_absences(const wire::StripeReport& report, StripeRecord& stripe) {
  stripe.awaited_member = report.awaited_member;
  std::erase_if(stripe.abandoned_members, [&](const wire::AbsentMember& absence) {
    const auto member = std::ranges::find(stripe.members, absence.member_id, &Member::member_id);
    const bool is_in_pair = report.is_available && !report.swap_membership_version &&
                            member - stripe.members.begin() != report.excluded_slot;
    return member == stripe.members.end() || is_in_pair;
  });
}

std::optional<StripeRecord> abandon_awaited_member(const Context& context,
                                                   const StripeRecord& stripe) {
  if (!stripe.awaited_member) return std::nullopt;
  const auto member =
      std::ranges::find(stripe.members, stripe.awaited_member->member_id, &Member::member_id);
  if (member == stripe.members.end()) return std::nullopt;
  // A maintenance prevents a rebuild, but must not block I/O for ever.
  const Duration silence =
      context.get_observed_time(context.state.get_store(member->store_id).heartbeat_time);
  if (!member->is_given_up && !member->is_lost && silence < context.policy.replacement_timeout) {
    return std::nullopt;
  }
  StripeRecord changed = stripe;
  // The first takeover of an absence is the one that may have left writes out.
  if (changed.abandoned_members.size() >= kAbandonedMemberCountMax)
    changed.abandoned_members.pop_back();
  changed.abandoned_members.push_back(*std::exchange(changed.awaited_member, std::nullopt));
  changed.grant_revision = kCommitRevision;
  return changed;
}

}  // namespace keel::controller
