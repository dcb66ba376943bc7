#include "front_ends/agent/attachment.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

namespace keel::agent {

Attachment::Attachment(Core& core, CoreBooking booking, const AttachmentRecord& record,
                       ExportDescriptors descriptors, ExportEnvironment& environment)
    : core_(core), record_(record) {
  core_.run_function([&] {
    volume_ = std::make_unique<ExportedVolume>(core, std::move(booking), record,
                                               std::move(descriptors), environment, status_);
  });
}

void Attachment::set_name(const std::string& volume_name) {
  record_.former_names.insert(std::exchange(record_.volume_name, volume_name));
  core_.run_function([&] {
    if (volume_) volume_->set_name(volume_name);
  });
}

void Attachment::allow_stale_memory() {
  record_.allows_stale_memory = true;
  core_.run_function([this] {
    if (volume_) volume_->allow_stale_memory();
  });
}

void Attachment::raise_size(std::uint64_t size_bytes) {
  if (size_bytes <= status_.size_bytes) return;
  core_.run_function([&] {
    if (volume_) volume_->raise_size(size_bytes);
  });
}

void Attachment::update_record(const AttachmentRecord& record) {
  record_.lease_epoch = record.lease_epoch;
  record_.size_bytes = std::max(record_.size_bytes, record.size_bytes);
  record_.base_snapshot_names = record.base_snapshot_names;
  record_.base_snapshot_sequences = record.base_snapshot_sequences;
  record_.lock_id = record.lock_id;
}

void Attachment::save_record(const StateStore& state_store) {
  record_.size_bytes = std::max<std::uint64_t>(record_.size_bytes, status_.size_bytes);
  // Read before has_handed_over, which the core sets first.
  const bool is_handover_waiting = status_.is_handover_waiting.exchange(false);
  // Also after a failure, or a full state directory would block all new connections.
  const absl::Cleanup release_handshakes = [&] {
    const bool releases_handover =
        is_handover_waiting && (!has_unsaved_record_ || !record_.has_handed_over ||
                                state_store.has_handover_marker(record_.volume_id));
    if (is_handover_waiting && !releases_handover) status_.is_handover_waiting = true;
    core_.run_function([&] {
      if (!volume_) return;
      volume_->set_recorded_size(record_.size_bytes);
      if (releases_handover) volume_->release_handover();
    });
  };
  recorded_size_bytes_ = record_.size_bytes;
  recorded_reservation_iops_ = record_.reservation_iops = status_.reservation_iops;
  has_recorded_handover_ = record_.has_handed_over = status_.has_handed_over;
  has_unsaved_record_ = true;
  state_store.save_record(record_);
  has_unsaved_record_ = false;
}

void Attachment::mark_superseded(const StateStore& state_store) {
  record_.is_superseded = true;
  save_record(state_store);
}

void Attachment::hold_lease(leases::LeaseManager& lease_manager, const wire::Lease& lease) {
  needs_lease_ = false;
  core_.run_function([&] {
    if (volume_) volume_->hold_lease(lease_manager, lease);
  });
}

void Attachment::fence() {
  needs_lease_ = false;
  core_.run_function([this] {
    if (volume_) volume_->fence();
  });
}

std::optional<Error> Attachment::detach() {
  auto promise = std::make_shared<std::promise<std::optional<Error>>>();
  auto result = promise->get_future();
  core_.run_function([&] {
    if (!volume_) throw Error(StatusCode::kUnavailable, "the agent is stopping; detach again");
    volume_->start_detach(
        [promise](const std::optional<Error>& error) { promise->set_value(error); });
  });
  result.wait();
  close();
  return result.get();
}

void Attachment::close() {
  needs_lease_ = false;
  core_.run_function([this] { volume_.reset(); });
}

void Attachment::wait_until_attached(Duration timeout) const {
  const std::shared_future<void> completion = core_.run_function(
      [this] { return volume_ ? volume_->get_attach_completion() : std::shared_future<void>{}; });
  if (completion.valid()) completion.wait_for(timeout);
}

CoreShares Attachment::get_core_shares() const {
  return core_.run_function([this] { return volume_ ? volume_->get_core_shares() : CoreShares{}; });
}

std::optional<VolumeSample> Attachment::get_sample() const {
  return core_.run_function(
      [this] { return volume_ ? std::optional{volume_->get_sample()} : std::nullopt; });
}

std::optional<AttachmentInfo> Attachment::get_info() const {
  return core_.run_function(
      [this] { return volume_ ? std::optional{volume_->get_info()} : std::nullopt; });
}

}  // namespace keel::agent
