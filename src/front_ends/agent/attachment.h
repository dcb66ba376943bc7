#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "front_ends/agent/exported_volume.h"

namespace keel::agent {

// The control threads' handle to an ExportedVolume. Each method blocks until the volume's core has
// run it. The const methods may be called at any time, and the others by one thread at a time.
class Attachment {
 public:
  Attachment(Core& core, CoreBooking booking, const AttachmentRecord& record,
             ExportDescriptors descriptors, ExportEnvironment& environment);
  ~Attachment() { close(); }

  // Only its tenant, identifiers, protocol, secret and is_read_only may be read while another
  // thread changes the attachment.
  const AttachmentRecord& get_record() const { return record_; }
  VolumeId get_volume_id() const { return record_.volume_id; }
  VolumeId get_lineage_id() const { return record_.lineage_id; }
  void set_name(const std::string& volume_name);
  void allow_stale_memory();
  bool is_standby() const { return status_.is_standby; }
  bool has_handed_over() const { return status_.has_handed_over; }
  // Any thread may call it.
  void raise_size(std::uint64_t size_bytes);
  // Takes the fields that depend on the lease.
  void update_record(const AttachmentRecord& record);
  // Returns whether the size, the booking or has_handed_over has changed since the last call of
  // save_record, or a handover waits for the next.
  bool has_changed() const {
    return status_.size_bytes > recorded_size_bytes_ ||
           status_.reservation_iops != recorded_reservation_iops_ ||
           status_.has_handed_over != has_recorded_handover_ || status_.is_handover_waiting;
  }
  // Returns whether that call has failed.
  bool has_unsaved_record() const { return has_unsaved_record_; }
  void save_record(const StateStore& state_store);
  // Sets AttachmentRecord::is_superseded, and saves the record. Throws Error.
  void mark_superseded(const StateStore& state_store);

  // Whether neither hold_lease, fence nor close has been called.
  bool needs_lease() const { return needs_lease_; }
  void hold_lease(leases::LeaseManager& lease_manager, const wire::Lease& lease);
  void fence();

  // Releases the lease and closes. Returns the error if no controller confirmed the release.
  std::optional<Error> detach();
  // Stops serving the volume at once, and keeps the lease.
  void close();

  // All return nothing after close().
  CoreShares get_core_shares() const;
  std::optional<VolumeSample> get_sample() const;
  std::optional<AttachmentInfo> get_info() const;
  // Waits until the state is not kAttaching, the attachment is closed, or `timeout` has passed.
  void wait_until_attached(Duration timeout) const;

 private:
  Core& core_;
  AttachmentRecord record_;
  SharedStatus status_{record_.size_bytes, record_.reservation_iops, record_.has_handed_over};
  std::atomic<std::uint64_t> recorded_size_bytes_{record_.size_bytes};
  std::atomic<std::uint64_t> recorded_reservation_iops_{record_.reservation_iops};
  std::atomic<bool> has_recorded_handover_{record_.has_handed_over};
  std::atomic<bool> has_unsaved_record_{false};
  std::atomic<bool> needs_lease_{true};
  std::unique_ptr<ExportedVolume> volume_;  // Belongs to the core's thread.
};

}  // namespace keel::agent
