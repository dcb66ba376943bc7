#pragma once

#include <atomic>
#include <future>
#include <optional>
#include <set>

#include "common/base/wake_signal.h"
#include "control_plane/leases/lease_manager.h"
#include "front_ends/agent/agent_client.h"
#include "front_ends/agent/core.h"
#include "front_ends/agent/core_admission.h"
#include "front_ends/agent/descriptor_store.h"
#include "front_ends/agent/event_log.h"
#include "front_ends/agent/nvme/gateway.h"
#include "front_ends/agent/recording_listener.h"
#include "front_ends/agent/state_store.h"
#include "front_ends/agent/volume_sample.h"
#include "front_ends/exports/volume.h"
#include "front_ends/exports/volume_export.h"
#include "front_ends/vhost/shared_memory.h"

namespace keel::agent {

// What all exports of an agent share.
struct ExportEnvironment {
  const StateStore& state_store;
  ClientRecorder client_recorder;
  NvmeGateway nvme_gateway;
  vhost::Unmapper unmapper{};
  EventLog event_log{};
  WakeSignal save_signal{};  // Wakes the thread that saves the attachments' records.
};

// What an export tells the control threads without a call to its core.
struct SharedStatus {
  std::atomic<std::uint64_t> size_bytes;
  std::atomic<std::uint64_t> reservation_iops;  // The booked part, until the volume is fenced.
  std::atomic<bool> has_handed_over;            // See AttachmentRecord.
  std::atomic<bool> is_standby{false};
  // A handover waits for a save of the record. The thread that starts the save clears it.
  std::atomic<bool> is_handover_waiting{false};
};

// Joins a volume's export to its lease. It accepts connections before it has a lease, and their
// requests wait. Only the thread of `core` may construct, use and destroy it.
class ExportedVolume final : private exports::Volume {
 public:
  // It keeps `status` current.
  ExportedVolume(Core& core, CoreBooking booking, const AttachmentRecord& record,
                 ExportDescriptors descriptors, ExportEnvironment& environment,
                 SharedStatus& status);

  // Call at most one of these, once.
  void hold_lease(leases::LeaseManager& lease_manager, const wire::Lease& lease);
  void fence();

  // Closes the export, and releases the lease if it has one.
  void start_detach(leases::HeldVolume::DetachCallback on_detached);

  // Clients may reconnect to the NBD export with any of the volume's former names.
  void set_name(const std::string& volume_name);
  // Ignores a smaller size.
  void raise_size(std::uint64_t size_bytes);
  // Lets NBD handshakes report a size of up to `size_bytes`.
  void set_recorded_size(std::uint64_t size_bytes);
  // Lets a handover that waits for the record take effect.
  void release_handover();
  void allow_stale_memory();
  AttachmentInfo get_info() const;
  VolumeSample get_sample() const;
  CoreShares get_core_shares() const { return booking_->get_shares(); }

  // Becomes ready when the state leaves kAttaching, or this object is destroyed.
  std::shared_future<void> get_attach_completion() const { return attach_completion_; }

 private:
  std::uint64_t get_size_bytes() const override { return info_.size_bytes; }
  bool is_size_current() const override { return is_size_current_; }
  bool is_size_recorded() const override { return info_.size_bytes <= recorded_size_bytes_; }
  bool has_handed_over() const override;
  std::uint64_t get_lease_return_count() const override;
  bool allows_stale_memory() const override { return allows_stale_memory_; }
  bool has_name(std::string_view name) const override;
  bool is_read_only() const override { return is_read_only_; }
  std::span<const Snapshot> get_base_snapshots() const override;
  bool is_fenced() const override { return info_.state == AttachmentState::kFenced; }
  Status submit(Request& request) override;

  // Returns whether the volume has become a source in standby since the last call.
  bool detect_handover();
  bool may_report();
  void handle_lease_change();
  void book_reservation();
  void log_failovers();
  void set_state(AttachmentState state);

  Core& core_;
  CoreBooking booking_;
  EventLog& event_log_;
  WakeSignal& save_signal_;
  SharedStatus& status_;
  std::uint64_t recorded_size_bytes_;
  std::uint32_t stripe_count_ = 0;   // Of the lease.
  std::uint64_t standby_count_ = 0;  // How often the state has become kStandby.
  bool is_size_current_ = false;
  bool is_standby_source_ = false;  // At the last change of the lease.
  bool is_handover_withheld_ = false;
  bool allows_stale_memory_;
  std::set<std::string> former_names_;
  const bool is_read_only_;
  const Protocol protocol_;
  std::vector<Snapshot> recorded_base_snapshots_;
  AttachmentInfo info_;
  TimePoint next_failover_log_time_;
  std::uint64_t unbooked_iops_ = 0;  // The part of the reservation for which no core has room.
  Timer booking_timer_{[this] { book_reservation(); }};
  std::promise<void> attach_promise_;
  std::shared_future<void> attach_completion_{attach_promise_.get_future()};
  std::unique_ptr<exports::VolumeExport> export_;
  // Destroyed before export_, which owns the requests.
  std::optional<leases::HeldVolume> held_volume_;
};

}  // namespace keel::agent
