#include "simulation/cluster/control_plane.h"

#include <utility>

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/logic/restore/effect_replay.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "keel/status.h"

namespace keel::simulation {

namespace {

// From the end of a restore until the administrator repeats the assignments.
constexpr Duration kAssignmentReviewDelay = 1s;

Probe get_lease_cause(const controller::LeaseRecord& before, const controller::LeaseRecord& after) {
  if (after.holder_kind == controller::HolderKind::kRepair) return Probe::kRepairLease;
  if (after.attach_request_ids != before.attach_request_ids) return Probe::kAttached;
  return after.attach_epoch == before.attach_epoch ? Probe::kResumed : Probe::kHandover;
}

}  // namespace

ControlPlane::ControlPlane(Context& context, controller::Policy policy)
    : context_(context), policy_(std::move(policy)) {
  context.random.fill_bytes(std::as_writable_bytes(std::span{cluster_secret_}));
  state_.finish_snapshot(Revision{1}, context.loop.get_time());
}

controller::Context ControlPlane::get_logic_context() const {
  return {state_,
          policy_,
          cluster_secret_,
          cluster_keys_,
          context_.loop.get_time(),
          [&random = context_.random] { return random.draw(); }};
}

template <typename Reply, typename Builder>
void ControlPlane::start_call(const Caller& caller, Planner plan, Builder build,
                              ReplyHandler<Reply> on_reply) {
  auto build_reply = [build = std::move(build),
                      on_reply = std::move(on_reply)](const controller::Context& logic) {
    return [on_reply, reply = build(logic)] { on_reply(reply); };
  };
  auto call = std::make_shared<const Call>(Call{caller, std::move(plan), std::move(build_reply)});
  transmit(caller.host, kControllerHost, [this, call = std::move(call)] { serve_call(call); });
}

void ControlPlane::send_heartbeat(const Caller& caller, const api::Heartbeat& heartbeat,
                                  ReplyHandler<api::HeartbeatReply> on_reply) {
  start_call(
      caller, [=](const auto& logic) { return controller::plan_heartbeat(logic, heartbeat); },
      [=](const auto& logic) { return controller::build_heartbeat_reply(logic, heartbeat); },
      std::move(on_reply));
}

void ControlPlane::attach(const Caller& caller, const api::AttachRequest& request,
                          ReplyHandler<wire::Lease> on_reply) {
  start_call(
      caller,
      [=](const auto& logic) {
        controller::check_not_restoring(logic.state);
        return controller::plan_attach(logic, request);
      },
      [this, name = request.volume_name, host = caller.host](const auto& logic) {
        assignments_.check_access(name, host);
        return controller::build_attach_reply(logic, logic.state.get_volume(name));
      },
      std::move(on_reply));
}

void ControlPlane::report(const Caller& caller, const api::HolderReport& report,
                          ReplyHandler<api::LeaseUpdate> on_reply) {
  start_call(
      caller,
      [=](const auto& logic) {
        return controller::plan_reports(logic, {&report, 1});
      },
      [this, report, host = caller.host](const auto& logic) {
        api::LeaseUpdate update = controller::build_lease_update(logic, report);
        if (!update.grants.empty() || update.next_lease)
          assignments_.check_access(state_.find_volume(update.volume_id)->name, host);
        return update;
      },
      std::move(on_reply));
}

void ControlPlane::arrive_at_barrier(const Caller& caller, const api::BarrierArrival& arrival,
                                     ReplyHandler<std::vector<wire::BarrierPassage>> on_reply) {
  start_call(
      caller, [](const auto& /*logic*/) { return controller::Transaction{}; },
      [this, arrival](const auto& logic) {
        barriers_.record_arrivals(logic, {&arrival, 1});
        return barriers_.list_passages({&arrival, 1});
      },
      std::move(on_reply));
}

void ControlPlane::detach(const Caller& caller, const wire::LeaseReport& report,
                          ReplyHandler<bool> on_reply) {
  start_call(
      caller,
      [=](const auto& logic) {
        controller::check_not_restoring(logic.state);
        return controller::plan_detach(logic, report);
      },
      [](const auto& /*logic*/) { return true; }, std::move(on_reply));
}

void ControlPlane::execute(const Planner& plan) {
  for (auto writes = plan(get_logic_context()); !writes.empty();
       writes = plan(get_logic_context())) {
    commit(writes);
  }
}

void ControlPlane::release_holder(VolumeId volume_id, const std::string& holder) {
  const LeaseEpoch epoch = get_successor(state_.find_volume(volume_id)->lease.get_last_epoch());
  execute([&](const auto& logic) { return controller::plan_release(logic.state, holder); });
  issued_attach_epochs_[volume_id] = epoch;
}

void ControlPlane::submit_transaction(controller::Transaction transaction,
                                      std::function<void()> on_result) {
  context_.loop.schedule(
      faults_.latency.draw(context_.random),
      [this, transaction = std::move(transaction), on_result = std::move(on_result)] {
        commit(transaction);
        on_result();
      });
}

void ControlPlane::restore_backup(const Backup& backup, bool replays_effects) {
  context_.trace("controller: restored");
  context_.record_probe(Probe::kDatabaseRestored, kControllerHost);
  assignments_.record_restore();
  const Revision base_revision = get_successor(state_.get_revision());
  controller::RestoredRecords restored{backup.records, backup.revision};
  if (replays_effects) {
    for (const std::string& problem : controller::replay_effects(effect_log_, restored).problems)
      context_.report_violation("incomplete effect log: " + problem);
  }
  controller::RestoreRecord restore = restored.make_restore_record();
  restore.base_revision = base_revision;
  if (replays_effects) restore.complete_revision = state_.get_revision();
  // Simulated nodes keep no generations, so without logs the administrator names the stores.
  if (!replays_effects) {
    for (const controller::Effects& effects : effect_log_)
      for (const auto& [store_id, generation] : effects.generations)
        restore.added_store_ids.push_back(store_id);
  }
  has_restored_without_logs_ |= !replays_effects;
  records_ = std::move(restored).finish_records(*cluster_keys_);
  std::erase_if(records_, [](const auto& entry) {
    return std::holds_alternative<std::monostate>(entry.second);
  });
  records_[std::string{controller::kRestoreKey}] = restore;
  state_ = {};
  effect_tracker_ = {};
  for (const auto& [key, record] : records_) {
    state_.load_record(key, base_revision, record);
    effect_tracker_.load_record(key, base_revision, record);
  }
  state_.finish_snapshot(base_revision, context_.loop.get_time());
}

void ControlPlane::set_available(bool is_available) {
  if (!is_available) barriers_ = {};
  if (std::exchange(is_available_, is_available) == is_available) return;
  context_.trace("controller: {}", is_available ? "up" : "down");
  if (is_available) state_.restart_observation(context_.loop.get_time());
}

void ControlPlane::transmit(HostId source, HostId destination,
                            const std::function<void()>& on_arrival) {
  if (!context_.network.is_reachable(source, destination) ||
      context_.random.draw_chance(faults_.loss_probability)) {
    return;
  }
  do {
    context_.loop.schedule(faults_.latency.draw(context_.random), on_arrival);
  } while (context_.random.draw_chance(faults_.duplication_probability));
}

void ControlPlane::serve_call(const std::shared_ptr<const Call>& call) {
  if (!is_available_) return;
  try {
    controller::Context logic = get_logic_context();
    const std::string host_name = get_host_name(call->caller.host);
    if (call->caller.host != kControllerHost) logic.host_name = host_name;
    if (controller::Transaction transaction = call->plan(logic); !transaction.empty()) {
      return submit_transaction(std::move(transaction), [this, call] { serve_call(call); });
    }
    transmit(kControllerHost, call->caller.host,
             [call, task = call->build_reply(logic)] { call->caller.poster(task); });
  } catch (const Error& error) {
    context_.trace("controller: refused host {}: {}", to_integer(call->caller.host), error.what());
  }
}

void ControlPlane::commit(const controller::Transaction& transaction) {
  if (!state_.can_commit(transaction)) {
    return context_.record_probe(Probe::kTransactionConflict, kControllerHost);
  }
  for (const controller::Write& write : transaction) {
    records_[write.key] = write.record;
    const auto* after = std::get_if<controller::VolumeRecord>(&write.record);
    const auto* before = after == nullptr ? nullptr : state_.find_volume(after->volume_id);
    if (before != nullptr && !state_.is_restoring()) observe_change(*before, *after);
  }
  const bool was_restoring = state_.is_restoring();
  state_.apply_writes(get_successor(state_.get_revision()), transaction, context_.loop.get_time());
  if (auto effects = effect_tracker_.apply_writes(state_.get_revision(), transaction))
    effect_log_.push_back(*std::move(effects));
  if (was_restoring && !state_.is_restoring())
    context_.loop.schedule(kAssignmentReviewDelay, [this] { assignments_.repeat_assignments(); });
}

void ControlPlane::observe_change(const controller::VolumeRecord& before,
                                  const controller::VolumeRecord& after) {
  if (after.lease.epoch != before.lease.epoch) {
    issued_epochs_[after.volume_id] = after.lease.epoch;
    context_.trace("controller: {} epoch {} goes to {}, is_takeover={}", after.name,
                   to_integer(after.lease.epoch), after.lease.holder, after.lease.is_takeover);
    const Probe cause = get_lease_cause(before.lease, after.lease);
    if (cause == Probe::kAttached) issued_attach_epochs_[after.volume_id] = after.lease.epoch;
    context_.record_probe(cause, kControllerHost);
  }
  if (after.lease.standby)
    standby_attach_epochs_[after.volume_id].insert(after.lease.standby->attach_epoch);
  if (after.get_granted_allocation().size_bytes > before.get_granted_allocation().size_bytes)
    context_.record_probe(Probe::kVolumeGrown, kControllerHost);
  if (before.interim_allocation && after.get_granted_allocation() == before.get_booked_allocation())
    context_.record_probe(Probe::kIncreaseAfterMoves, kControllerHost);
  for (std::uint32_t index = 0; index < after.stripes.size(); ++index) {
    const controller::StripeRecord& stripe = after.stripes[index];
    const auto& old_candidate = before.stripes[index].candidate;
    if (stripe.membership_version == before.stripes[index].membership_version) continue;
    std::string hosts;
    controller::visit_members(stripe, [&](const controller::Member& member, std::uint32_t slot) {
      if (member.store_id == controller::kMissingStoreId) return;
      hosts += fmt::format(" {}:node{}", slot, to_integer(get_store_host(member.store_id)));
    });
    context_.trace("controller: {} has slots{}", describe_stripe(after.volume_id, index), hosts);
    if (stripe.candidate) {
      context_.record_probe(Probe::kCandidateChosen,
                            get_store_host(stripe.candidate->member.store_id));
    } else if (stripe.leaving_slots) {
      context_.record_probe(Probe::kRemovalChosen, kControllerHost);
    } else if (stripe.get_layout() != before.stripes[index].get_layout()) {
      context_.record_probe(
          stripe.get_layout() == kThreeCopies ? Probe::kCopyAdded : Probe::kCopyRemoved,
          kControllerHost);
    } else if (old_candidate && old_candidate->replaced_slot != kCandidateSlot &&
               stripe.members[old_candidate->replaced_slot] == old_candidate->member) {
      const HostId host = get_store_host(old_candidate->member.store_id);
      context_.record_probe(Probe::kSwapApplied, host);
      if (before.stripes[index].needs_witness) context_.record_probe(Probe::kWitnessReplaced, host);
      if (before.stripes[index].members[old_candidate->replaced_slot].destination)
        context_.record_probe(Probe::kMemberMoved, host);
    }
  }
}

HostId ControlPlane::get_store_host(StoreId store_id) const {
  return SimulatedNetwork::get_host(state_.get_store(store_id).record.heartbeat.endpoint);
}

}  // namespace keel::simulation
