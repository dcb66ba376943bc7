#pragma once

#include <memory>

#include "common/io/network.h"
#include "common/reactor/epoll.h"

namespace keel::reactor {

// A connected or connecting TCP or Unix socket.
class StreamSocket final : public io::Socket {
 public:
  // An invalid `descriptor` gives a socket that is readable and closed.
  StreamSocket(Epoll& epoll, FileDescriptor descriptor);

  void set_observer(io::SocketObserver& observer) override;
  void set_read_interest(bool is_enabled) override;
  io::TransferResult receive(MutableBytes destination) override;
  io::TransferResult send(Bytes source) override;
  io::TransferResult send_segments(std::span<const io::Segment> segments) override;
  bool has_hung_up() const override;

  // The socket may only be destroyed after this call.
  FileDescriptor release_descriptor();

 private:
  void update_events();
  void handle_events(std::uint32_t events);

  Epoll& epoll_;
  FileDescriptor descriptor_;
  Watch watch_;
  io::SocketObserver* observer_ = nullptr;
  bool has_read_interest_ = true;
  bool has_write_interest_ = false;
  // The socket could not be created or registered, so a timer reports it instead of epoll.
  bool has_failed_;
  bool has_peer_closed_ = false;
  Timer repeat_timer_;  // Reports what epoll, which is edge-triggered, does not.
};

class StreamListener final : public io::Listener {
 public:
  StreamListener(Epoll& epoll, FileDescriptor descriptor);

  void set_observer(io::SocketObserver& observer) override;
  std::unique_ptr<io::Socket> accept() override;
  std::unique_ptr<io::PacketPort> open_packet_port() override;

 private:
  void start_watching();
  void pause_watching();
  void log_accept_error(int error_number);

  Epoll& epoll_;
  FileDescriptor descriptor_;
  Watch watch_;
  io::SocketObserver* observer_ = nullptr;
  Timer resume_timer_;
  TimePoint next_log_time_;
};

}  // namespace keel::reactor
