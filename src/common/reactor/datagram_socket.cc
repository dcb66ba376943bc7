#include "common/reactor/datagram_socket.h"

#include <sys/socket.h>

#include <array>
#include <system_error>
#include <vector>

#include "common/logging/log.h"
#include "common/reactor/socket_address.h"

namespace keel::reactor {
namespace {

// Holds one write of each of about 900 clients. The kernel lowers it to net.core.rmem_max and
// net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;

class UdpSocket final : public io::DatagramSocket {
 public:
  UdpSocket(Epoll& epoll, FileDescriptor descriptor, bool is_server)
      : descriptor_(std::move(descriptor)),
        is_server_(is_server),
        watch_(epoll, descriptor_.get(), [this](std::uint32_t) { observer_->on_readable(); }) {}

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    if (!is_server_ || !watch_.poll_directly()) watch_.set_events(EPOLLIN);
  }

  std::span<const io::ReceivedDatagram> receive(MutableBytes storage,
                                                std::size_t datagram_bytes_max) override {
    if (slots_.empty()) prepare_slots(storage, datagram_bytes_max);
    const int count = recvmmsg(descriptor_.get(), messages_.data(), messages_.size(), 0, nullptr);
    datagrams_.clear();
    for (int index = 0; index < count; ++index) {
      datagrams_.push_back({storage.subspan(index * datagram_bytes_max, messages_[index].msg_len),
                            make_endpoint(slots_[index].source)});
    }
    return datagrams_;
  }

  void send(const Endpoint& destination, Bytes header, Bytes payload) override {
    SocketAddress address = make_address(destination);
    std::array parts{iovec{const_cast<std::byte*>(header.data()), header.size()},
                     iovec{const_cast<std::byte*>(payload.data()), payload.size()}};
    const msghdr message{.msg_name = &address,
                         .msg_namelen = get_size(address),
                         .msg_iov = parts.data(),
                         .msg_iovlen = parts.size()};
    sendmsg(descriptor_.get(), &message, 0);
  }

 private:
  struct Slot {
    iovec buffer;
    SocketAddress source;
  };

  void prepare_slots(MutableBytes storage, std::size_t datagram_bytes_max) {
    slots_.resize(storage.size() / datagram_bytes_max);
    for (Slot& slot : slots_) {
      slot.buffer = {&storage[messages_.size() * datagram_bytes_max], datagram_bytes_max};
      messages_.push_back({.msg_hdr = {.msg_name = &slot.source,
                                       .msg_namelen = sizeof(slot.source),
                                       .msg_iov = &slot.buffer,
                                       .msg_iovlen = 1}});
    }
  }

  FileDescriptor descriptor_;
  const bool is_server_;
  Watch watch_;
  io::SocketObserver* observer_ = nullptr;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  std::vector<io::ReceivedDatagram> datagrams_;
};

}  // namespace

std::unique_ptr<io::DatagramSocket> open_udp_socket(Epoll& epoll, const Endpoint& endpoint,
                                                    bool is_server) {
  const SocketAddress address = make_address(endpoint);
  FileDescriptor descriptor{
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (bind(descriptor.get(), &address.generic, get_size(address)) != 0) {
    logging::log_warning(
        "cannot bind a UDP socket, so all requests use TCP and take more CPU time",
        {{"endpoint", to_string(endpoint)}, {"error", std::generic_category().message(errno)}});
    return nullptr;
  }
  for (const int option : {SO_RCVBUF, SO_SNDBUF})
    setsockopt(descriptor.get(), SOL_SOCKET, option, &kSocketBufferBytes, sizeof(int));
  return std::make_unique<UdpSocket>(epoll, std::move(descriptor), is_server);
}

}  // namespace keel::reactor
