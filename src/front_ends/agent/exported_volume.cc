#include "front_ends/agent/exported_volume.h"

#include <algorithm>
#include <utility>

#include "front_ends/agent/export_address.h"
#include "front_ends/agent/nvme/routed_export.h"
#include "front_ends/nbd/export.h"
#include "front_ends/nvme/address.h"
#include "front_ends/vhost/export.h"

namespace keel::agent {
namespace {

// How often a request checks whether the lease has arrived.
constexpr auto kLeaseRetryDelay = 10ms;
// How long a detach waits for requests in flight. They get no reply.
constexpr Duration kDetachTimeout = 5s;
constexpr Duration kBookingRetryInterval = 1s;
constexpr Duration kFailoverLogInterval = 10s;

}  // namespace

ExportedVolume::ExportedVolume(Core& core, CoreBooking booking, const AttachmentRecord& record,
                               ExportDescriptors descriptors, ExportEnvironment& environment,
                               SharedStatus& status)
    : core_(core),
      booking_(std::move(booking)),
      event_log_(environment.event_log),
      save_signal_(environment.save_signal),
      status_(status),
      recorded_size_bytes_(record.size_bytes),
      allows_stale_memory_(record.allows_stale_memory),
      former_names_(record.former_names),
      is_read_only_(record.is_read_only),
      protocol_(record.protocol),
      info_{.volume_name = record.volume_name,
            .tenant = record.tenant,
            .size_bytes = record.size_bytes,
            .is_read_only = record.is_read_only,
            .core_index = core.get_index()} {
  info_.serial_number = format_identity(record.lineage_id);
  for (const auto& [id, name] : record.base_snapshot_names)
    recorded_base_snapshots_.push_back({name, id});
  exports::Volume& volume = *this;
  if (record.protocol == Protocol::kNvme) {
    NvmeGateway& gateway = environment.nvme_gateway;
    info_.uri = nvme::format_uri({gateway.get_endpoint(), nvme::get_public_nqn(record.secret_nqn)});
    export_ = std::make_unique<RoutedNvmeExport>(
        core, gateway, environment.state_store.get_nvme_history_path(record.volume_id),
        record.secret_nqn, info_.serial_number, volume);
    return;
  }
  std::unique_ptr<io::Listener> listener;
  if (record.is_read_only) {
    listener = core.get_reactor().adopt_listener(std::move(descriptors.listener));
  } else {
    listener = std::make_unique<RecordingListener>(
        core.get_reactor(), core.get_server().get_timers(), environment.client_recorder,
        record.volume_id, std::move(descriptors.listener));
  }
  if (record.protocol == Protocol::kNbd) {
    info_.uri = format_uri(descriptors.socket_path);
    info_.read_only_uri = format_uri(descriptors.read_only_socket_path);
    auto nbd_export = std::make_unique<nbd::Export>(core.get_server(), record.volume_name, volume,
                                                    std::move(listener));
    nbd_export->add_read_only_listener(
        core.get_reactor().adopt_listener(std::move(descriptors.read_only_listener)));
    export_ = std::move(nbd_export);
  } else {
    info_.uri = descriptors.socket_path;
    export_ = std::make_unique<vhost::Export>(
        core.get_server(), core.get_queue_poller(), environment.unmapper, info_.serial_number,
        volume, std::move(listener), std::move(descriptors.session_store).value(),
        std::move(descriptors.saved_session));
  }
}

void ExportedVolume::hold_lease(leases::LeaseManager& lease_manager, const wire::Lease& lease) {
  stripe_count_ = lease.stripes.size();
  held_volume_.emplace(lease_manager, core_.get_reactor(), core_.get_engine(), lease,
                       client::VolumeOptions{}, [this] { handle_lease_change(); });
  held_volume_->set_report_condition([this] { return may_report(); });
  detect_handover();  // The handover of a lease in standby has taken effect already.
  is_size_current_ = !lease.is_standby;
  handle_lease_change();
}

void ExportedVolume::fence() { set_state(AttachmentState::kFenced); }

void ExportedVolume::start_detach(leases::HeldVolume::DetachCallback on_detached) {
  export_->close();
  if (!held_volume_) return on_detached(std::nullopt);
  held_volume_->start_detach(kDetachTimeout, std::move(on_detached));
}

void ExportedVolume::set_name(const std::string& volume_name) {
  former_names_.insert(std::exchange(info_.volume_name, volume_name));
}

bool ExportedVolume::has_name(std::string_view name) const {
  return name == info_.volume_name || former_names_.contains(std::string{name});
}

void ExportedVolume::raise_size(std::uint64_t size_bytes) {
  status_.size_bytes = info_.size_bytes = std::max(info_.size_bytes, size_bytes);
}

void ExportedVolume::set_recorded_size(std::uint64_t size_bytes) {
  recorded_size_bytes_ = size_bytes;
  export_->on_volume_change();
}

void ExportedVolume::release_handover() {
  is_handover_withheld_ = false;
  held_volume_->refresh_report();
}

void ExportedVolume::allow_stale_memory() {
  allows_stale_memory_ = true;
  export_->on_volume_change();
}

AttachmentInfo ExportedVolume::get_info() const {
  AttachmentInfo info = info_;
  info.connection_count = export_->get_connection_count();
  // The export notices the permission only in its next slice.
  info.has_stale_memory = export_->has_stale_memory() && !allows_stale_memory_;
  if (held_volume_) info.failover_count = held_volume_->get_statistics().failover_count;
  return info;
}

VolumeSample ExportedVolume::get_sample() const {
  if (!held_volume_) return {info_};
  return {info_, held_volume_->get_qos(), held_volume_->get_statistics(),
          held_volume_->get_activity_history()};
}

std::span<const Snapshot> ExportedVolume::get_base_snapshots() const {
  return held_volume_ ? held_volume_->get_base_snapshots() : recorded_base_snapshots_;
}

Status ExportedVolume::submit(Request& request) {
  if (!held_volume_)
    return is_fenced() ? Status{StatusCode::kFenced} : Status{StatusCode::kBusy, kLeaseRetryDelay};
  if (status_.has_handed_over) status_.has_handed_over = false;
  if (request.operation == Operation::kWrite || request.operation == Operation::kTrim)
    info_.is_modified = true;
  return held_volume_->submit(request);
}

// The requests of a fenced volume fail, so they need not wait.
bool ExportedVolume::has_handed_over() const {
  return !is_fenced() &&
         (status_.has_handed_over || (held_volume_ && held_volume_->is_standby_source()));
}

// held_volume_ leaves standby before handle_lease_change runs, but the other host gets the lease
// only after it has run.
std::uint64_t ExportedVolume::get_lease_return_count() const {
  const bool is_in_standby = info_.state == AttachmentState::kStandby &&
                             held_volume_->get_state() == client::VolumeState::kStandby;
  return standby_count_ - (is_in_standby ? 1 : 0);
}

bool ExportedVolume::detect_handover() {
  const bool is_source = protocol_ == Protocol::kVhost && held_volume_->is_standby_source();
  if (std::exchange(is_standby_source_, is_source) || !is_source) return false;
  status_.has_handed_over = true;
  return true;
}

// The report gives the lease to the destination, so the record must have has_handed_over first.
bool ExportedVolume::may_report() {
  if (detect_handover()) {
    is_handover_withheld_ = true;
    status_.is_handover_waiting = true;
    save_signal_.notify();
  }
  return !is_handover_withheld_;
}

void ExportedVolume::handle_lease_change() {
  raise_size(held_volume_->get_size_bytes());
  book_reservation();
  export_->on_volume_change();
  const client::VolumeState state = held_volume_->get_state();
  if (state != client::VolumeState::kAttaching)
    is_size_current_ = state != client::VolumeState::kStandby;
  if (state == client::VolumeState::kStandby) {
    if (info_.state != AttachmentState::kStandby) ++standby_count_;
    set_state(AttachmentState::kStandby);
  }
  if (state == client::VolumeState::kAttaching) set_state(AttachmentState::kAttaching);
  if (state == client::VolumeState::kAttached) set_state(AttachmentState::kAttached);
  if (state == client::VolumeState::kFenced) set_state(AttachmentState::kFenced);
  log_failovers();
}

// The part of a raised reservation that does not fit the cores competes by weight until it does.
void ExportedVolume::book_reservation() {
  qos::Settings settings = held_volume_->get_qos();
  const std::uint64_t reservation_iops = is_fenced() ? 0 : settings.reservation_iops;
  settings.reservation_iops = booking_->set_reservation(reservation_iops, stripe_count_);
  if (!is_fenced()) status_.reservation_iops = settings.reservation_iops;
  export_->set_qos(settings, held_volume_->get_p99_budget());
  held_volume_->limit_reservation(settings.reservation_iops);
  held_volume_->set_booked_helpers(booking_->list_helpers());
  const std::uint64_t unbooked_iops = reservation_iops - settings.reservation_iops;
  if (std::exchange(unbooked_iops_, unbooked_iops) != unbooked_iops && !is_fenced())
    event_log_.log_booking(info_, reservation_iops, settings.reservation_iops);
  if (unbooked_iops == 0) return;
  TimerQueue& timers = core_.get_engine().get_core_scheduler().get_timers();
  timers.schedule(booking_timer_, timers.get_time() + kBookingRetryInterval);
}

void ExportedVolume::log_failovers() {
  const std::uint64_t failover_count = held_volume_->get_statistics().failover_count;
  if (std::exchange(info_.failover_count, failover_count) == failover_count) return;
  const TimePoint now = BootClock::now();
  if (now < next_failover_log_time_) return;
  next_failover_log_time_ = now + kFailoverLogInterval;
  event_log_.log_failover(info_);
}

void ExportedVolume::set_state(AttachmentState state) {
  if (state == AttachmentState::kFenced) booking_->set_reservation(0);
  if (state == info_.state) return;
  status_.is_standby = state == AttachmentState::kStandby;
  if (std::exchange(info_.state, state) == AttachmentState::kAttaching) attach_promise_.set_value();
  if (state == AttachmentState::kAttaching)
    attach_completion_ = (attach_promise_ = {}).get_future();
  if (held_volume_) event_log_.log_state(info_, held_volume_->get_report().lease_epoch);
}

}  // namespace keel::agent
