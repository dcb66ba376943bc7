#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/reactor/reactor.h"
#include "data_plane/qos/core_scheduler.h"
#include "front_ends/agent/send_queue.h"

namespace keel::agent {

// What the SendOffloads of an agent share.
struct SendOffloadGroup {
  explicit SendOffloadGroup(std::size_t core_count) : queues(core_count) {}

  std::atomic<int> idle_core_count{0};
  std::vector<SendQueue> queues;  // By the index of the owner.
};

// The network of one agent core. While the core has no conforming requests, the agent's idle cores
// send its UDP packets, which take 40 to 60% of a core that writes. Caps, ordering, encryption and
// authentication stay on the volume's core. See journal/send-offload.md.
//
// Only the thread of `reactor` may use it and its ports, which it must outlive.
class SendOffload final : public io::Network, public io::Poller, private reactor::UdpBatchSender {
 public:
  // A core is idle once its own volumes have had no request for this long.
  static constexpr Duration kIdleTime = 100ms;

  // Only a core that `is_spinning` sends for others.
  SendOffload(reactor::Reactor& reactor, std::shared_ptr<SendOffloadGroup> group,
              std::size_t core_index, bool is_spinning);
  ~SendOffload() override;

  // Call it before the first port is used. `scheduler` tells of conforming requests.
  void set_scheduler(const qos::CoreScheduler& scheduler) { scheduler_ = &scheduler; }
  // Call it for each request of the core's own volumes.
  void record_request() { has_request_ = true; }

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override {
    return reactor_.connect(endpoint);
  }
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override;

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  void send_batch(int descriptor, std::unique_ptr<reactor::UdpBatch>& batch) override;
  void finish_batches() override;

  bool may_offload() const;
  bool send_for_other_cores();

  reactor::Reactor& reactor_;
  const std::shared_ptr<SendOffloadGroup> group_;
  SendQueue& queue_;
  const bool is_spinning_;
  const qos::CoreScheduler* scheduler_ = nullptr;

  std::uint32_t sent_count_ = 0;
  TimePoint progress_time_;  // When queue_ was last seen empty, or with a new sent_count_.
  bool has_request_ = false;
  TimePoint idle_time_;
  bool is_idle_ = false;
  std::size_t next_queue_index_ = 0;
};

}  // namespace keel::agent
