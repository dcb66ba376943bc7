#pragma once

#include <xdp/xsk.h>

#include <atomic>
#include <thread>

namespace keel::xdp {

// A polling thread that makes the send calls of an AF_XDP socket. In copy mode those calls build
// and deliver each frame, which a zero-copy NIC does by itself. See journal/af-xdp.md.
class Transmitter {
 public:
  // `send_ring` and `descriptor` must outlive it. Throws Error if `cpu` is not available.
  Transmitter(const xsk_ring_prod& send_ring, int descriptor, unsigned cpu);
  ~Transmitter() { is_stop_requested_ = true; }

 private:
  // The socket's own thread writes the cached indexes of its xsk_ring_prod, so this takes a copy.
  void send_frames(xsk_ring_prod send_ring, int descriptor) const;

  alignas(64) std::atomic<bool> is_stop_requested_ = false;
  std::jthread thread_;
};

}  // namespace keel::xdp
