#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/io/network.h"
#include "front_ends/exports/volume_export.h"
#include "front_ends/vhost/descriptor_closer.h"
#include "front_ends/vhost/session.h"

namespace keel::vhost {

// Serves one volume to one vhost-user front end at a time, and closes other connections at once.
// The next front end is accepted when the volume has completed the previous one's requests, so
// none of them can take effect after one of its own.
class Export final : public exports::VolumeExport, private io::SocketObserver {
 public:
  // `listener` must come from the reactor of `poller`. The references must outlive the export.
  // The destructor leaves the session in `session_store`, unless close() has been called.
  Export(exports::Server& server, QueuePoller& poller, Unmapper& unmapper,
         std::string serial_number, exports::Volume& volume, std::unique_ptr<io::Listener> listener,
         SessionStore session_store, std::optional<SavedSession> saved_session);
  ~Export() override;

  void set_qos(const qos::Settings& settings, Duration p99_budget) override;
  void close() override;
  void on_volume_change() override { context_.request_slice(); }
  std::size_t get_connection_count() const override { return session_ ? 1 : 0; }
  bool has_stale_memory() const override { return session_ && session_->has_stale_memory(); }

 private:
  std::size_t run_slice(std::size_t slice_bytes) override;
  bool transfers_data() const override { return false; }
  void on_readable() override;
  void accept_connection();
  void start_session(SavedSession saved_session);
  void remove_finished_session();

  DeviceContext context_;
  std::unique_ptr<io::Listener> listener_;
  bool is_listener_ready_ = false;
  DescriptorCloser closer_;
  Timer accept_timer_{[this] { on_readable(); }};  // Scheduled while closer_ is full.
  SessionStore session_store_;
  std::optional<Session> session_;
  reactor::FileDescriptor next_connection_;  // Waits for a closed session_ to finish.
};

}  // namespace keel::vhost
