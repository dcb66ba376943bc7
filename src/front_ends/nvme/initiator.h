#pragma once

#include <deque>
#include <functional>
#include <string>

#include "front_ends/nvme/initiator_queue.h"
#include "keel/request.h"

namespace keel::nvme {

struct InitiatorOptions {
  std::string subsystem_nqn;
  std::string host_nqn;
  std::uint16_t io_queue_count = 1;  // The controller may allow fewer.
  std::uint8_t digests = 0;          // kHasHeaderDigest and kHasDataDigest.
  bool has_flow_control = false;
  std::uint32_t keep_alive_timeout_ms = 0;  // The owner sends the commands.
};

// The sockets of an Initiator.
class InitiatorNetwork {
 public:
  virtual ~InitiatorNetwork() = default;

  virtual std::unique_ptr<io::Socket> connect() = 0;
  // Delivers the sockets' notifications, after a short wait if there is none. It may throw.
  virtual void wait_for_sockets() = 0;
};

// A host's association with the first namespace of a subsystem, for the benchmark and the tests.
class Initiator {
 public:
  // Blocks until the queues are connected. Both references must outlive the initiator. Throws Error
  // with kUnavailable, whose message has the controller's status.
  Initiator(InitiatorNetwork& network, InitiatorQueue::ReadyList& ready_queues,
            InitiatorOptions options);

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  std::uint16_t get_controller_id() const { return controller_id_; }
  // The first is the admin queue.
  std::deque<InitiatorQueue>& get_queues() { return queues_; }

  // Sends a read, a write or a trim to the I/O queues in turn, as several commands if it is long.
  // Returns kOk if request.on_completion will be called.
  Status submit(Request& request);
  // Blocks until the command completes, and polls no other queue.
  Completion execute_command(std::uint16_t queue_id, const Submission& submission,
                             MutableBytes data = {});

 private:
  std::uint64_t execute_setup_command(std::uint16_t queue_id, const Submission& submission,
                                      MutableBytes data = {});
  void connect_queue();
  void read_limits();

  InitiatorNetwork& network_;
  InitiatorQueue::ReadyList& ready_queues_;
  const InitiatorOptions options_;
  std::uint16_t controller_id_ = kAnyControllerId;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t sector_bytes_ = 0;
  std::uint64_t data_bytes_max_ = kDataBytesMax;
  std::size_t capsule_data_bytes_max_ = 0;
  std::uint64_t request_count_ = 0;
  std::deque<InitiatorQueue> queues_;
};

Submission make_admin_command(AdminOpcode opcode, std::uint32_t dword10 = 0,
                              std::uint32_t dword11 = 0);
Submission make_fabrics_command(FabricsType type, std::uint32_t dword10, std::uint32_t dword11,
                                std::uint32_t dword12 = 0);
// `sector_count` is from 1 to 65,536.
Submission make_io_command(IoOpcode opcode, std::uint64_t first_sector, std::uint32_t sector_count);
// For `range_count` SectorRanges.
Submission make_deallocation(std::uint32_t range_count);

}  // namespace keel::nvme
