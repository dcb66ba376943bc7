#include "common/xdp/transmitter.h"

#include <sys/socket.h>

#include "common/reactor/thread.h"

namespace keel::xdp {

Transmitter::Transmitter(const xsk_ring_prod& send_ring, int descriptor, unsigned cpu)
    : thread_(reactor::start_thread("keel-transmit", cpu, [this, send_ring, descriptor] {
        send_frames(send_ring, descriptor);
      })) {}

void Transmitter::send_frames(xsk_ring_prod send_ring, int descriptor) const {
  const std::atomic_ref producer_index{*send_ring.producer};
  const std::atomic_ref consumer_index{*send_ring.consumer};
  const std::atomic_ref flags{*send_ring.flags};
  while (!is_stop_requested_) {
    const bool has_frames = producer_index != consumer_index;
    if (has_frames && (flags & XDP_RING_NEED_WAKEUP) != 0)
      send(descriptor, nullptr, 0, MSG_DONTWAIT);
  }
}

}  // namespace keel::xdp
