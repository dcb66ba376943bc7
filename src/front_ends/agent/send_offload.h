#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "common/base/intrusive_list.h"
#include "common/reactor/reactor.h"
#include "data_plane/qos/core_scheduler.h"
#include "front_ends/agent/send_buffer.h"

namespace keel::agent {

// What the SendOffloads of an agent share.
struct SendOffloadGroup {
  std::atomic<int> idle_core_count{0};
  std::array<SendBuffer, 16> buffers;  // A socket that finds none free sends by itself.
};

// The network of one agent core. While the core has no conforming requests, the agent's idle cores
// send its TCP packets, which take 40 to 60% of a core that writes. Caps, ordering and encryption
// stay on the volume's core. See journal/send-offload.md.
//
// Only the thread of `reactor` may use it and its sockets, which it must outlive.
class SendOffload final : public io::Network, public io::Poller {
 public:
  // A core is idle once its own volumes have had no request for this long.
  static constexpr Duration kIdleTime = 100ms;

  // Only a core that `is_spinning` sends for others.
  SendOffload(reactor::Reactor& reactor, std::shared_ptr<SendOffloadGroup> group, bool is_spinning);
  ~SendOffload() override;

  // Call it before the first socket is used. `scheduler` tells of conforming requests.
  void set_scheduler(const qos::CoreScheduler& scheduler) { scheduler_ = &scheduler; }
  // Call it for each request of the core's own volumes.
  void record_request() { has_request_ = true; }

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override;
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override {
    return reactor_.open_packet_port(endpoint);
  }

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  class Socket;

  bool may_offload() const;
  // Returns null if none is free.
  SendBuffer* claim_buffer(int descriptor);
  bool send_for_other_cores();

  reactor::Reactor& reactor_;
  const std::shared_ptr<SendOffloadGroup> group_;
  const bool is_spinning_;
  const qos::CoreScheduler* scheduler_ = nullptr;

  bool has_request_ = false;
  TimePoint idle_time_;
  bool is_idle_ = false;
  std::size_t next_buffer_index_ = 0;

  IntrusiveList<Socket> buffered_sockets_;
};

}  // namespace keel::agent
