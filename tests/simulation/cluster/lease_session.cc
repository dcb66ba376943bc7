#include "simulation/cluster/lease_session.h"

#include <algorithm>
#include <utility>

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/volumes/rollback.h"

namespace keel::simulation {
namespace {

using client::VolumeState;

// A request whose lease was taken before any reply arrived is refused for ever.
constexpr std::uint64_t kAttachAttemptCountMax = 4;
constexpr Duration kRetryDelay = 10ms;
constexpr Duration kArrivalIntervalMin = 500us;

}  // namespace

template <typename Handler>
auto LeaseSession::bind_weakly(Handler handler) {
  return [weak_session = weak_from_this(), handler](const auto&... arguments) {
    const std::shared_ptr<LeaseSession> session = weak_session.lock();
    if (session && !session->is_finished_) handler(arguments...);
  };
}

void LeaseSession::request_lease() { start_attach(/*is_standby=*/false); }

void LeaseSession::request_lease_without_assignment() {
  is_assigned_before_attach_ = false;
  request_lease();
}

void LeaseSession::request_standby(LeaseSession& source) {
  lease_epoch_ = source.lease_epoch_;
  has_application_ = false;
  has_migration_ = source.has_migration_ = true;
  start_attach(/*is_standby=*/true);
}

void LeaseSession::start_attach(bool is_standby) {
  const std::string request_id = fmt::format("{:x}", context_.random.draw());
  is_attach_recoverable_ = is_database_restored();
  attach_request_ = {.volume_name = volume_.name,
                     .holder = fmt::format("agent@{}/{}", get_host_name(get_host()), request_id),
                     .is_forced = !is_standby,
                     .request_id = request_id,
                     .is_standby = is_standby};
  repeat_calls();
}

void LeaseSession::start_holding(const wire::Lease& lease) {
  if (attached_) return;
  context_.trace("{} epoch {}: {} host {}", volume_.name, to_integer(lease.lease_epoch),
                 lease.is_standby ? "standby on" : "held by", to_integer(get_host()));
  if (!lease.is_standby) lease_epoch_ = lease.lease_epoch;
  tracker_ = std::make_unique<leases::LeaseTracker>(lease);
  attached_ = environment_.engine.attach(lease, environment_.volume_options, *this);
  if (environment_.helper_count > 0) change_helpers();
  if (attach_attempt_count_ == 0) repeat_calls();
}

bool LeaseSession::is_holding() const {
  return attached_ && has_application_ && attached_->get_state() <= VolumeState::kAttached;
}

bool LeaseSession::is_current() const {
  if (!attached_ || !has_application_) return false;
  ControlPlane& control_plane = environment_.control_plane;
  const controller::VolumeRecord* const found_record =
      control_plane.get_logic_context().find_volume(volume_.name);
  if (found_record == nullptr) return false;  // A predecessor without snapshots.
  const controller::VolumeRecord& record = *found_record;
  const std::optional<LeaseEpoch> attach_epoch = attached_->get_report().attach_epoch;
  return record.provenance == controller::Provenance::kVerified &&
         !control_plane.has_later_attach(record.volume_id, lease_epoch_) &&
         (is_active_attachment(record.lease, attach_epoch) ||
          is_standby_attachment(record.lease, attach_epoch));
}

// It does not depend on the controller's records.
bool LeaseSession::may_be_fenced() const {
  const wire::LeaseReport report = attached_->get_report();
  ControlPlane& control_plane = environment_.control_plane;
  // A predecessor is deleted with its last snapshot, also during its repair.
  if (volume_.name == controller::format_predecessor_name(report.volume_id) &&
      control_plane.get_state().find_volume(report.volume_id) == nullptr)
    return true;
  if (!report.attach_epoch) return control_plane.is_superseded(report.volume_id, lease_epoch_);
  // Without the effect log, a restore loses a standby, and an attach that has reached no member.
  const bool may_be_lost =
      (has_migration_ && control_plane.was_in_standby(report.volume_id, *report.attach_epoch)) ||
      !is_attach_recoverable_;
  return !has_application_ || control_plane.has_later_attach(report.volume_id, lease_epoch_) ||
         (may_be_lost && control_plane.has_restored_without_logs());
}

bool LeaseSession::move_application(LeaseSession& other) {
  return requests_.empty() && try_move_application(other);
}

bool LeaseSession::cancel_migration(LeaseSession& other) {
  if (!attached_ || attached_->get_state() != VolumeState::kStandby || !try_move_application(other))
    return false;
  for (std::optional<CheckedRequest>& request : requests_) request->abandon();
  for (const auto entry : std::exchange(waiting_requests_, {})) requests_.erase(entry);
  return true;
}

bool LeaseSession::try_move_application(LeaseSession& other) {
  if (!is_holding() || !is_current() || !other.requests_.empty()) return false;
  if (other.environment_.process.is_paused()) return false;  // Its hypervisor is paused too.
  other.has_application_ = true;
  other.has_application_ = other.is_holding() && other.is_current();
  has_application_ = !other.has_application_;
  if (has_application_) return false;
  context_.trace("{}: the application moves to host {}", volume_.name,
                 to_integer(other.get_host()));
  context_.record_probe(Probe::kApplicationMoved, other.get_host());
  return true;
}

void LeaseSession::submit_probing_read() {
  if (attached_) submit({Operation::kRead, {0, 1}}, [](const auto&) {});
}

bool LeaseSession::is_clean() const {
  return attached_ && attached_->get_state() == VolumeState::kAttached &&
         !attached_->get_statistics().is_report_delayed &&
         std::ranges::all_of(attached_->get_report().stripes, &wire::StripeReport::is_clean);
}

void LeaseSession::submit(const RequestSpecification& specification, OutcomeHandler on_outcome) {
  // Submission order holds within one attachment. A read on the other attachment of a migration is
  // concurrent with the application's pending requests, so it has no position among them.
  const LeaseEpoch epoch = has_application_ ? lease_epoch_ : LeaseEpoch{};
  if (environment_.helper_count > 0 && context_.random.draw_chance(0.05)) change_helpers();
  const auto entry = requests_.emplace(requests_.end());
  CheckedRequest& request = entry->emplace(
      context_, volume_, epoch, specification,
      [this, entry, specification, on_outcome = std::move(on_outcome)](const auto& outcome) {
        requests_.erase(entry);
        check_outcome(specification, outcome.code);
        on_outcome(outcome);
      });
  was_in_standby_ |= attached_->get_state() == VolumeState::kStandby;
  if (!waiting_requests_.empty() ||
      (was_in_standby_ && attached_->get_state() < VolumeState::kAttached)) {
    waiting_requests_.push_back(entry);
    return submit_waiting_requests();
  }
  if (const Status status = attached_->submit(request); !status.is_ok())
    request.reject(status.code);
}

void LeaseSession::submit_waiting_requests() {
  while (!waiting_requests_.empty()) {
    CheckedRequest& request = **waiting_requests_.front();
    const Status status = attached_->submit(request);
    if (status.code == StatusCode::kBusy) break;
    waiting_requests_.pop_front();
    if (!status.is_ok()) request.reject(status.code);
  }
  if (waiting_requests_.empty() || std::exchange(is_retry_scheduled_, true)) return;
  environment_.process.post_after(kRetryDelay, bind_weakly([this] {
                                    is_retry_scheduled_ = false;
                                    submit_waiting_requests();
                                  }));
}

void LeaseSession::start_detach(Duration timeout) {
  is_finished_ |= !attached_;
  if (!attached_ || attached_->get_state() > VolumeState::kAttached) return;
  context_.trace("{} epoch {}: detach", volume_.name, to_integer(lease_epoch_));
  is_detaching_ = true;
  attached_->start_detach(timeout);
}

void LeaseSession::on_volume_change() {
  const VolumeState state = attached_->get_state();
  const wire::LeaseReport report = attached_->get_report();
  if (state == VolumeState::kAttached && report.attach_epoch) {
    is_attach_recoverable_ |= !is_database_restored();
    volume_.history.record_takeover(lease_epoch_);
  }
  was_in_standby_ |= state == VolumeState::kStandby;
  if (state > VolumeState::kAttached) submit_waiting_requests();
  if (report.is_releasable) context_.record_probe(Probe::kReleased, get_host());
  if (state == VolumeState::kFenced) {
    context_.record_probe(Probe::kFenced, get_host());
    if (!may_be_fenced()) context_.report_violation("wrong fencing: no other client has attached");
  }
  record_statistics_probes();
  std::string stripes;
  for (const wire::StripeReport& stripe : report.stripes) {
    if (stripe.swap_membership_version) context_.record_probe(Probe::kSwapRequested, get_host());
    if (!stripe.lost_member_ids.empty())
      context_.record_probe(Probe::kMemberReportedLost, get_host());
    stripes += stripe.is_clean ? " clean" : stripe.is_available ? " degraded" : " unavailable";
    if (stripe.swap_membership_version) stripes += "+swap";
    if (!stripe.lost_member_ids.empty()) stripes += "+lost";
  }
  constexpr std::array kStateNames{"standby",   "attaching", "attached",
                                   "detaching", "detached",  "fenced"};
  context_.trace("{} epoch {}: {};{}", volume_.name, to_integer(report.lease_epoch),
                 kStateNames.at(to_integer(state)), stripes);
  request_report();
  const std::optional<api::BarrierArrival> arrival = leases::find_barrier_arrival(report);
  if (std::exchange(arrival_, arrival) != arrival && arrival)
    repeat_arrival(*arrival, kArrivalIntervalMin);
}

void LeaseSession::repeat_arrival(const api::BarrierArrival& arrival, Duration interval) {
  if (arrival != arrival_) return;
  const auto on_reply = [this](const std::vector<wire::BarrierPassage>& passages) {
    for (const wire::BarrierPassage& passage : passages) {
      context_.trace("{}: all holders have reached stage {}", volume_.name,
                     to_integer(passage.stage));
      attached_->pass_barrier(passage);
      context_.record_probe(Probe::kBarrierPassed, get_host());
    }
  };
  environment_.control_plane.arrive_at_barrier(get_caller(), arrival, bind_weakly(on_reply));
  environment_.process.post_after(interval, bind_weakly([=, this] {
                                    repeat_arrival(
                                        arrival, std::min(interval * 3 / 2, api::kBarrierWaitMax));
                                  }));
}

void LeaseSession::change_helpers() {
  std::vector<std::uint32_t> core_indexes;
  for (std::uint32_t core_index = 1; core_index <= environment_.helper_count; ++core_index)
    if (context_.random.draw_chance(0.6)) core_indexes.push_back(core_index);
  environment_.process.post(bind_weakly([this, core_indexes] {
    context_.trace("{}: helpers [{}]", volume_.name, fmt::join(core_indexes, ", "));
    attached_->set_booked_helpers(core_indexes);
  }));
}

void LeaseSession::record_statistics_probes() {
  const client::HolderStatistics totals = attached_->get_statistics();
  const client::HolderStatistics previous = std::exchange(statistics_, totals);
  const auto record_probes = [this](Probe probe, std::uint64_t count) {
    for (; count > 0; --count) context_.record_probe(probe, get_host());
  };
  record_probes(Probe::kFailover, totals.failover_count - previous.failover_count);
  record_probes(Probe::kHedgedRead, totals.hedged_read_count - previous.hedged_read_count);
  record_probes(Probe::kBypass, totals.bypass_count - previous.bypass_count);
  record_probes(Probe::kHelpersChanged, totals.helper_count != previous.helper_count ? 1 : 0);
}

void LeaseSession::request_report() {
  environment_.process.post(bind_weakly([this] { call_controller(); }));
}

ControlPlane::Caller LeaseSession::get_caller() const {
  return {get_host(), environment_.process.get_poster()};
}

void LeaseSession::call_controller() {
  ControlPlane& control_plane = environment_.control_plane;
  if (!attached_) {
    is_finished_ = ++attach_attempt_count_ > kAttachAttemptCountMax;
    if (is_finished_) return;
    if (is_assigned_before_attach_)
      control_plane.get_assignments().set_assignment(volume_.name, get_host(), true);
    control_plane.attach(get_caller(), attach_request_,
                         bind_weakly([this](const wire::Lease& lease) { start_holding(lease); }));
  } else if (attached_->get_state() == VolumeState::kFenced) {
    is_finished_ = true;
  } else if (attached_->get_state() == VolumeState::kDetached) {
    control_plane.detach(get_caller(), attached_->get_report(),
                         bind_weakly([this](bool /*reply*/) { is_finished_ = true; }));
  } else {
    control_plane.report(get_caller(), tracker_->build_report(*attached_),
                         bind_weakly([this](const api::LeaseUpdate& update) {
                           tracker_->apply_update(update, *attached_);
                         }));
  }
}

void LeaseSession::repeat_calls() {
  call_controller();
  const Duration interval = environment_.report_interval;
  environment_.process.post_after(context_.random.draw_duration(interval / 2, interval),
                                  bind_weakly([this] { repeat_calls(); }));
}

void LeaseSession::check_outcome(const RequestSpecification& specification, StatusCode code) {
  record_statistics_probes();
  const bool is_mutation =
      specification.operation == Operation::kWrite || specification.operation == Operation::kTrim;
  if (code == StatusCode::kOk) {
    context_.record_probe(is_mutation ? Probe::kWriteAcknowledged : Probe::kReadCompleted,
                          get_host());
    if (!is_mutation && volume_.history.get_serving_epoch() > lease_epoch_) {
      context_.record_probe(Probe::kFormerHolderRead, get_host());
    }
  } else if (code == StatusCode::kBusy) {
    context_.record_probe(Probe::kBusy, get_host());
  } else if (code == StatusCode::kInvalidArgument &&
             volume_.layout.get_end_bytes(specification.range.end - 1) >
                 attached_->get_size_bytes()) {
    // The volume has yet to grow to its layout.
  } else if (code == StatusCode::kNoSpace && is_mutation && volume_.may_run_out_of_space) {
    context_.record_probe(Probe::kNoSpace, get_host());
  } else if (code == StatusCode::kCorrupt && !is_mutation && volume_.has_lost_blocks) {
    context_.trace("{}: a read of lost blocks has failed", volume_.name);
  } else if (code == StatusCode::kDetached ? !is_detaching_
                                           : code != StatusCode::kFenced || !may_be_fenced()) {
    context_.report_violation(fmt::format("unexpected error: {} in epoch {} of volume {}",
                                          to_string(code), to_integer(lease_epoch_), volume_.name));
  }
}

}  // namespace keel::simulation
