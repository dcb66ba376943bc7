#include "front_ends/agent/send_offload.h"

#include <utility>

#include "common/reactor/udp_port.h"

namespace keel::agent {
namespace {

// Smaller batches are too rare to matter, such as probes. Ten read requests have this size.
constexpr std::size_t kOffloadBytesMin = 1024;
// The owner takes its batches back after this long without a sent one. The idle cores are then too
// few, or have lost their CPUs.
constexpr Duration kProgressTimeout = 300us;

}  // namespace

SendOffload::SendOffload(reactor::Reactor& reactor, std::shared_ptr<SendOffloadGroup> group,
                         std::size_t core_index, bool is_spinning)
    : reactor_(reactor),
      group_(std::move(group)),
      queue_(group_->queues.at(core_index)),
      is_spinning_(is_spinning) {}

SendOffload::~SendOffload() { group_->idle_core_count -= is_idle_; }

std::unique_ptr<io::PacketPort> SendOffload::open_packet_port(const Endpoint& endpoint) {
  return reactor::open_udp_port(reactor_.get_epoll(), endpoint, /*is_server=*/false, this);
}

void SendOffload::send_batch(int descriptor, std::unique_ptr<reactor::UdpBatch>& batch) {
  if (may_offload() &&
      (batch->get_byte_count() >= kOffloadBytesMin || queue_.get_batch_count() > 0)) {
    while (!queue_.try_add_batch(descriptor, batch)) queue_.try_send_batch();
    return;
  }
  finish_batches();
  batch->send(descriptor);
}

void SendOffload::finish_batches() {
  while (queue_.get_batch_count() > 0) queue_.try_send_batch();
}

bool SendOffload::poll(TimePoint now) {
  const std::uint32_t sent_count = queue_.get_sent_count();
  if (std::exchange(sent_count_, sent_count) != sent_count || queue_.get_batch_count() == 0) {
    progress_time_ = now;
  } else if (now - progress_time_ >= kProgressTimeout || !may_offload()) {
    queue_.try_send_batch();
    sent_count_ = queue_.get_sent_count();
  }

  if (std::exchange(has_request_, false)) idle_time_ = now + kIdleTime;
  const bool is_idle = is_spinning_ && !reactor_.may_block() && now >= idle_time_;
  if (std::exchange(is_idle_, is_idle) != is_idle) group_->idle_core_count += is_idle ? 1 : -1;
  return is_idle && send_for_other_cores();
}

// An idle core must withdraw before it blocks.
TimePoint SendOffload::get_next_deadline() const {
  return is_idle_ || queue_.get_batch_count() > 0 ? kImmediately : kNever;
}

// A conforming request must not depend on a second CPU.
bool SendOffload::may_offload() const {
  return !is_idle_ && group_->idle_core_count > 0 && !scheduler_->has_short_steps();
}

// A request for this core's own volumes waits for at most this one batch.
bool SendOffload::send_for_other_cores() {
  auto& queues = group_->queues;
  for (std::size_t count = 0; count < queues.size(); ++count)
    if (queues[next_queue_index_++ % queues.size()].try_send_batch()) return true;
  return false;
}

}  // namespace keel::agent
