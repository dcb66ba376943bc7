#pragma once

#include <deque>
#include <optional>

#include "front_ends/vhost/message.h"
#include "front_ends/vhost/request_dispatcher.h"

namespace keel::vhost {

// The virtio-blk device of one front end: the state that its messages set up.
class Device {
 public:
  explicit Device(DeviceContext& context) : context_(context) {}

  // Handles `message`, which has passed check_descriptors, and returns its reply, if any. A message
  // that invalidates what requests use must first get true from try_quiesce. Throws Error, after
  // which only close() may follow.
  std::optional<Message> handle_message(Message message);
  // Returns whether `message` can be handled now. If not, the device takes no new
  // request until it is, and asks for a slice when it has completed the others.
  bool try_quiesce(const Message& message);

  std::size_t run_slice(std::size_t slice_bytes);
  // Tells a running guest to read the configuration again, unless it has the volume's size, or
  // that is not current. Throws Error as handle_message does.
  void announce_size();

  // Throws Error as handle_message does if a page of the shared memory is lost.
  void check_memory() const;

  // Stops the queues. The requests in flight still use the guest's memory, but stay in the
  // InflightLog, so a front end that reconnects gets them done again.
  void close();
  bool has_requests_in_flight() const { return dispatcher_.has_requests_in_flight(); }
  // Returns whether all running queues have their InflightLog in the front end's file.
  bool is_recoverable() const;
  // QEMU starts the queues of a stopped guest only after a reconnection, which begins with
  // kSetOwner and reads no configuration before them. Returns whether the next start can be such.
  bool may_be_reconnecting() const { return may_be_reconnecting_; }
  // Returns whether the running queues wait because of MemoryState::kStale.
  bool has_stale_memory() const { return has_stale_memory_; }

 private:
  std::optional<Message> execute_message(Message& message);
  std::uint64_t get_offered_features() const;
  void set_features(std::uint64_t features);
  void set_memory_table(const Message& message);
  Message get_config(const ConfigHeader& header);
  void set_inflight_file(Message& message);
  std::size_t count_shared_logs() const {
    return inflight_logs_.get_bytes().size() / sizeof(InflightLog);
  }

  void configure_queue(Message& message);
  Queue& get_queue(std::uint32_t index);
  void start_queue(std::uint32_t index, reactor::FileDescriptor kick_event);
  Message stop_queue(std::uint32_t index);
  void record_queue_start(std::uint32_t index);
  void check_memory_state(Queue& started_queue);
  void clear_stale_state();
  void record_logged_request(const Ring& ring);
  void update_logged_state(Queue& queue) const;
  bool is_running() const;
  void resume_queues();

  DeviceContext& context_;
  std::uint64_t features_ = 0;
  bool has_started_queue_ = false;
  bool may_be_reconnecting_ = false;
  bool has_stale_memory_ = false;
  bool has_logged_stale_memory_ = false;
  GuestMemory memory_;
  Mapping inflight_logs_;
  std::deque<Queue> queues_;
  RequestDispatcher dispatcher_{context_, memory_,
                                [this](const Ring& ring) { record_logged_request(ring); }};
  std::optional<MessageSocket> back_end_channel_;
  std::uint64_t announced_size_bytes_ = 0;
  std::uint64_t read_size_bytes_ = 0;  // In the last reply to kGetConfig.
};

}  // namespace keel::vhost
