#include "simulation/scenario/progress_checker.h"

#include <algorithm>

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/placement/capacity.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "simulation/cluster/observed_store.h"

namespace keel::simulation {
namespace {

// Bit rot is repaired by the next scrub, unless a restart has cost the node its store.
constexpr int kComparisonCountMax = 15;
// A shortage of capacity that lasts this long does not come from the faults' temporary effects.
constexpr Duration kShortageDurationMin = 100s;

// Returns whether the destination is lost or draining, or has taken another member's replacement.
bool has_lost_destination(const controller::Context& logic, const controller::StripeRecord& stripe,
                          const controller::Member& member) {
  if (!member.destination) return false;
  const auto is_on_destination = [&](const controller::Member& other) {
    return !other.destination && other.store_id == member.destination;
  };
  return std::ranges::any_of(stripe.members, is_on_destination) ||
         get_urgency(logic, logic.state.get_store(*member.destination)) !=
             controller::Urgency::kNone;
}

// Returns whether a member must leave its store, has lost its destination, and fits no other store.
bool lacks_destination(const controller::Context& logic, const controller::VolumeRecord& record) {
  for (std::size_t index = 0; index < record.stripes.size(); ++index) {
    for (const std::uint32_t slot : record.stripes[index].get_layout().get_members()) {
      const controller::Member& member = record.stripes[index].members[slot];
      const controller::StoreEntry& store = logic.state.get_store(member.store_id);
      if (!has_lost_destination(logic, record.stripes[index], member) ||
          !is_overbooked(logic, store, store.booking)) {
        continue;
      }
      // A placement also fails while a store is only busy with other copies.
      controller::Placer placer(logic);
      if (!placer.place_replacement(record, index, slot, /*is_urgent=*/false) &&
          !placer.get_missing_capacity().empty()) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

bool ProgressChecker::check_service() {
  if (!cluster_.expect_progress("every request completes", [&] { return is_idle(); })) return false;
  for (TrackedVolume& volume : cluster_.get_volumes()) {
    const RegisterLayout& layout = volume.layout;
    if (!check_reads(volume)) return false;
    if (volume.may_run_out_of_space &&
        !execute_request(volume, {Operation::kTrim, {0, layout.get_register_count()}})) {
      return false;
    }
    const RegisterRange block = RegisterLayout::get_block_registers(
        context_.random.draw_below(layout.get_register_count()));
    if (!execute_request(volume, {Operation::kWrite, block}) ||
        !execute_request(volume, {Operation::kRead, block})) {
      return false;
    }
  }
  return true;
}

bool ProgressChecker::check_reads(TrackedVolume& volume) {
  for (std::uint32_t index = 0; index < volume.layout.get_window_count(); ++index) {
    if (!execute_request(volume, {Operation::kRead, volume.layout.get_window(index)})) return false;
  }
  return true;
}

bool ProgressChecker::check_moves() {
  const Duration start_time = context_.loop.get_elapsed_time();
  const auto is_moving = [&](TrackedVolume& volume) {
    const controller::VolumeRecord& record = cluster_.get_record(volume);
    if (!record.has_destination() || !record.interim_allocation) return record.has_destination();
    // An increase waits for a crashed holder's successor.
    if (record.lease.holder_kind == controller::HolderKind::kClient) find_or_attach_holder(volume);
    return context_.loop.get_elapsed_time() - start_time < kShortageDurationMin ||
           !lacks_destination(cluster_.get_control_plane().get_logic_context(), record);
  };
  return cluster_.expect_progress("every move finishes or is cancelled", [&] {
    return std::ranges::none_of(cluster_.get_volumes(), is_moving);
  });
}

bool ProgressChecker::check_redundancy() {
  using Comparison = DiskChecker::Comparison;
  for (TrackedVolume& volume : cluster_.get_volumes()) {
    for (int count = 0;; ++count) {
      const std::string expectation = volume.name + " becomes clean, with empty witnesses";
      const auto is_done = [&] {
        resume_standby_of_unknown_holder(volume);
        return has_reported_state(volume) && is_redundant(volume);
      };
      if (!cluster_.expect_progress(expectation, is_done)) return false;
      const Comparison comparison = disk_checker_.compare_replicas(volume);
      if (comparison == Comparison::kIdentical) break;
      if (count == kComparisonCountMax) {
        context_.report_violation("no progress: expected that corrupt blocks are repaired");
      }
      if (context_.get_violation()) return false;
      cluster_.run_for(2 * cluster_.get_options().node.shard.scrub_interval);
    }
  }
  return !context_.get_violation();
}

LeaseSession* ProgressChecker::find_or_attach_holder(TrackedVolume& volume) {
  for (LeaseSession* session : cluster_.list_holders(volume)) {
    if (session->is_current()) return session;
  }
  SimulatedClient& client = cluster_.get_clients().front();
  const auto is_attaching = [&](const auto& session) {
    return &session->get_volume() == &volume && !session->is_finished() &&
           session->find_attached_volume() == nullptr;
  };
  if (std::ranges::none_of(client.get_sessions(), is_attaching)) {
    client.create_session(volume).request_lease();
  }
  return nullptr;
}

bool ProgressChecker::execute_request(TrackedVolume& volume, const RequestSpecification& request) {
  enum class State : std::uint8_t { kUnsent, kPending, kSucceeded };
  const auto state = std::make_shared<State>();
  return cluster_.expect_progress(volume.name + " serves a request", [&] {
    LeaseSession* const holder = *state == State::kUnsent ? find_or_attach_holder(volume) : nullptr;
    if (holder != nullptr) {
      *state = State::kPending;
      holder->submit(request, [state](const RequestOutcome& outcome) {
        *state = outcome.code == StatusCode::kOk ? State::kSucceeded : State::kUnsent;
      });
    }
    return *state == State::kSucceeded;
  });
}

// A standby asks for the lease only when it has a request. The end of a migration releases the
// other host by its name, which a restore without logs may have lost.
void ProgressChecker::resume_standby_of_unknown_holder(TrackedVolume& volume) {
  const controller::LeaseRecord& lease = cluster_.get_record(volume).lease;
  if (!lease.standby || lease.get_attachment_holder() != controller::kUnknownHolder) return;
  for (LeaseSession* session : cluster_.list_holders(volume)) {
    if (session->get_holder_name() == lease.standby->holder && session->get_request_count() == 0)
      session->submit_probing_read();
  }
}

// A holder may have failed over without reporting it. If it has crashed since, and the controller
// knows of nothing to repair, only the next holder finds out.
bool ProgressChecker::has_reported_state(TrackedVolume& volume) {
  const controller::VolumeRecord& record = cluster_.get_record(volume);
  // Until its first report, a repair lease has the state of the detached volume.
  if (record.lease.holder_kind == controller::HolderKind::kRepair)
    return record.lease.report_number.has_value();
  if (record.lease.holder_kind == controller::HolderKind::kNone) return true;
  const controller::Context logic = cluster_.get_control_plane().get_logic_context();
  // The moves of a pending increase suspend no holder, and wait for a crashed holder's successor.
  controller::VolumeRecord unmoved = record;
  if (record.interim_allocation) cancel_moves(logic, unmoved);
  return !controller::has_repair_work(logic, unmoved) && find_or_attach_holder(volume) != nullptr;
}

bool ProgressChecker::is_idle() const {
  return std::ranges::all_of(cluster_.get_clients(), [](const SimulatedClient& client) {
    return std::ranges::none_of(client.get_sessions(), &LeaseSession::get_request_count);
  });
}

bool ProgressChecker::is_redundant(const TrackedVolume& volume) const {
  if (!is_idle()) return false;
  const controller::VolumeRecord& record = cluster_.get_record(volume);
  if (record.pending_copy_count) return false;
  const bool is_attached = record.lease.holder_kind == controller::HolderKind::kClient;
  for (const controller::StripeRecord& stripe : record.stripes) {
    if (!stripe.is_clean || stripe.candidate || stripe.has_destination()) return false;
    for (const std::uint32_t slot : stripe.get_layout().get_members()) {
      const controller::Member& member = stripe.members[slot];
      if (!is_member_settled(member, stripe.get_layout().is_witness(slot))) return false;
      // Even an idle holder must open a restarted member, which may have been rolled back.
      if (is_attached &&
          !cluster_.get_store_node(member.store_id).is_member_confirmed(member.member_id)) {
        return false;
      }
    }
  }
  return std::ranges::all_of(cluster_.list_holders(volume), [](const LeaseSession* session) {
    return session->is_current() && session->is_clean();
  });
}

bool ProgressChecker::is_member_settled(const controller::Member& member, bool is_witness) const {
  const controller::StoreEntry& entry =
      cluster_.get_control_plane().get_state().get_store(member.store_id);
  store::Store* const store = cluster_.get_store_node(member.store_id).find_serving_store();
  if (store == nullptr || store->get_store_id() != member.store_id ||
      entry.node_state != api::NodeState::kActive || entry.record.is_draining ||
      disk_faults_.is_lost(member.store_id)) {
    return false;
  }
  const store::MemberStore* const member_store = store->find_member(member.member_id);
  if (member_store == nullptr) return false;
  if (is_witness)
    return member_store->get_tail_size() == 0 && member_store->get_allocated_block_count() == 0;
  // A clone is clean before its first view. Its fork must be on the disk once the shard has applied
  // the list of its members, and the commits that the shard itself requested have completed.
  const bool is_new_clone = member_store->get_record().origin.sequence != Sequence{} &&
                            member_store->get_state().accepted_view_id == ViewId{};
  return !is_new_clone ||
         (store->get_reconciled_revision() >= entry.member_log.get_last_revision() &&
          !static_cast<const ObservedStore*>(store)->has_outstanding_commit());
}

}  // namespace keel::simulation
