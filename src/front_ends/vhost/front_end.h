#pragma once

#include <filesystem>
#include <vector>

#include "front_ends/vhost/driver_queue.h"
#include "front_ends/vhost/message.h"

namespace keel::vhost {

// The virtual machine monitor's side of a vhost-user-blk device, with the memory and the driver
// queues of a guest. Methods wait for the back end's replies, and throw Error.
class FrontEnd {
 public:
  FrontEnd(std::size_t queue_count, std::uint16_t queue_size);

  // Sets up the device and starts its queues. Requests that an earlier back end left incomplete
  // continue. Returns the device's size.
  std::uint64_t connect(const std::filesystem::path& socket_path);
  void disconnect() { socket_.reset(); }
  // The next connection gets an empty one, as at the destination of a migration.
  void discard_inflight_file() { inflight_file_ = {}; }
  // Replaces it with an empty one, which the next connection shares.
  void request_inflight_file();
  MessageSocket& get_socket() { return *socket_; }

  // Sends `message`, and returns its reply or its acknowledgement.
  Message call(Message message);
  std::uint64_t read_size_bytes();

  DriverMemory& get_memory() { return memory_; }
  std::deque<DriverQueue>& get_queues() { return queues_; }

  // Both affect connect().
  bool enables_queues = true;
  bool reads_size = true;  // QEMU does not when it reconnects. connect() then returns 0.

 private:
  void share_inflight_file();
  void start_queue(std::uint32_t index);

  DriverMemory memory_;
  std::deque<DriverQueue> queues_;
  std::optional<MessageSocket> socket_;
  InflightDescription inflight_description_;
  reactor::FileDescriptor inflight_file_;
};

}  // namespace keel::vhost
