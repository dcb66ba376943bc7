#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "agent/exported_volume.h"

namespace keel::agent {

// The control threads' handle to an ExportedVolume. Each method blocks until the volume's core has
// run it. The const methods may be called at any time, and the others by one thread at a time.
class Attachment {
 public:
  Attachment(Core& core, const AttachmentRecord& record, const std::filesystem::path& socket_path);
  ~Attachment() { close(); }

  // The record that it was constructed from.
  const AttachmentRecord& get_record() const { return record_; }

  // Whether neither hold_lease, fence nor close has been called.
  bool needs_lease() const { return needs_lease_; }
  void hold_lease(runtime::LeaseManager& lease_manager, const wire::Lease& lease);
  void fence();

  // Releases the lease and closes. Returns the error if no controller confirmed the release.
  std::optional<Error> detach();
  // Stops serving the volume at once, and keeps the lease.
  void close();

  // Returns nothing after close().
  std::optional<AttachmentInfo> get_info() const;
  // Waits until the state is not kAttaching, the attachment is closed, or `timeout` has passed.
  void wait_until_attached(Duration timeout) const { attach_completion_.wait_for(timeout); }

 private:
  Core& core_;
  AttachmentRecord record_;
  std::atomic<bool> needs_lease_{true};
  std::shared_future<void> attach_completion_;
  std::unique_ptr<ExportedVolume> volume_;  // Belongs to the core's thread.
};

}  // namespace keel::agent
