#include "front_ends/agent/network_cores.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "common/base/intrusive_list.h"
#include "common/reactor/thread.h"
#include "data_plane/transport/connection.h"

namespace keel::agent {
namespace {

constexpr std::size_t kChunkCapacityBytes = 2 * transport::Connection::kPacketBytes;
// For each socket. They bound its memory, and how long a frame waits behind others.
constexpr std::size_t kSendChunkCountMax = 4;
constexpr std::size_t kReceiveChunkCountMax = 2;

struct Chunk {
  std::unique_ptr<std::byte[]> storage;  // kChunkCapacityBytes
  Bytes bytes{};                         // The part that is not consumed yet.
};

// One of the two threads. A chunk returns to the side that has allocated it.
struct Side {
  Chunk allocate_chunk() {
    if (free_chunks.empty())
      return {std::make_unique_for_overwrite<std::byte[]>(kChunkCapacityBytes)};
    Chunk chunk = std::move(free_chunks.back());
    free_chunks.pop_back();
    return chunk;
  }

  reactor::Reactor& reactor;
  std::vector<Chunk> free_chunks{};
  std::size_t socket_count = 0;  // Only the client counts them.
};

class ClientSocket;
class NetworkSocket;

// What the tasks of one connection refer to. Each half is only used by its own thread, and is null
// once it has been destroyed.
struct Link {
  Side& client_side;
  Side& network_side;
  ClientSocket* client_socket = nullptr;
  std::unique_ptr<NetworkSocket> network_socket{};
};

// The half that has the real socket.
class NetworkSocket final : public ListNode<>, private io::SocketObserver {
 public:
  NetworkSocket(std::shared_ptr<Link> link, const Endpoint& endpoint,
                IntrusiveList<NetworkSocket>& ready_sockets)
      : link_(std::move(link)),
        socket_(link_->network_side.reactor.connect(endpoint)),
        ready_sockets_(ready_sockets) {
    socket_->set_observer(*this);
  }

  void add_output(Chunk chunk) {
    output_.push_back(std::move(chunk));
    send_output();
  }
  void record_consumed_input() {
    --input_chunk_count_;
    if (is_readable_) link_once(ready_sockets_, *this);
  }
  void send_output();
  void receive_input();

 private:
  void on_readable() override {
    is_readable_ = true;
    link_once(ready_sockets_, *this);
  }
  void on_writable() override {
    is_writable_ = true;
    link_once(ready_sockets_, *this);
  }

  const std::shared_ptr<Link> link_;
  const std::unique_ptr<io::Socket> socket_;
  IntrusiveList<NetworkSocket>& ready_sockets_;
  std::deque<Chunk> output_;
  std::size_t input_chunk_count_ = 0;  // Posted, and not yet consumed.
  bool is_readable_ = false;
  bool is_writable_ = true;
  bool has_input_ended_ = false;
};

class ClientSocket final : public io::Socket {
 public:
  explicit ClientSocket(std::shared_ptr<Link> link) : link_(std::move(link)) {
    link_->client_socket = this;
    ++link_->client_side.socket_count;
  }
  ~ClientSocket() override {
    link_->client_socket = nullptr;
    --link_->client_side.socket_count;
    link_->network_side.reactor.post([link = link_] { link->network_socket.reset(); });
  }

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    repeat_notification();
  }
  void set_read_interest(bool is_enabled) override {
    has_read_interest_ = is_enabled;
    repeat_notification();
  }
  io::TransferResult receive(MutableBytes destination) override;
  io::TransferResult send(Bytes source) override;

  // A chunk without bytes ends the stream.
  void add_input(Chunk chunk) {
    input_.push_back(std::move(chunk));
    notify_readable();
  }
  void record_sent_output() {
    --output_chunk_count_;
    if (std::exchange(has_write_interest_, false) && observer_ != nullptr) observer_->on_writable();
  }

 private:
  void notify_readable() {
    if (observer_ != nullptr && has_read_interest_ && !input_.empty()) observer_->on_readable();
  }
  void repeat_notification() {
    if (input_.empty()) return;
    link_->client_side.reactor.post([link = link_] {
      if (link->client_socket != nullptr) link->client_socket->notify_readable();
    });
  }

  const std::shared_ptr<Link> link_;
  io::SocketObserver* observer_ = nullptr;
  std::deque<Chunk> input_;
  std::size_t output_chunk_count_ = 0;  // Posted, and not yet sent.
  bool has_read_interest_ = true;
  bool has_write_interest_ = false;
};

// After an error the output is dropped. The end of the input reports it.
void NetworkSocket::send_output() {
  while (is_writable_ && !output_.empty()) {
    Chunk& chunk = output_.front();
    const io::TransferResult result = socket_->send(chunk.bytes);
    chunk.bytes = chunk.bytes.subspan(result.byte_count);
    is_writable_ = chunk.bytes.empty() || result.is_closed;
    if (!is_writable_) return;
    link_->client_side.reactor.post([link = link_, chunk = std::move(chunk)]() mutable {
      link->client_side.free_chunks.push_back(std::move(chunk));
      if (link->client_socket != nullptr) link->client_socket->record_sent_output();
    });
    output_.pop_front();
  }
}

void NetworkSocket::receive_input() {
  if (!is_readable_ || has_input_ended_ || input_chunk_count_ == kReceiveChunkCountMax) return;
  is_readable_ = false;
  Chunk chunk = link_->network_side.allocate_chunk();
  const io::TransferResult result = socket_->receive({chunk.storage.get(), kChunkCapacityBytes});
  has_input_ended_ = result.is_closed;
  if (result.byte_count == 0 && !result.is_closed)
    return link_->network_side.free_chunks.push_back(std::move(chunk));
  chunk.bytes = {chunk.storage.get(), result.byte_count};
  ++input_chunk_count_;
  link_->client_side.reactor.post([link = link_, chunk = std::move(chunk)]() mutable {
    if (link->client_socket != nullptr) link->client_socket->add_input(std::move(chunk));
  });
}

io::TransferResult ClientSocket::receive(MutableBytes destination) {
  std::size_t byte_count = 0;
  while (byte_count < destination.size() && !input_.empty()) {
    Chunk& chunk = input_.front();
    if (chunk.bytes.empty()) {
      if (byte_count == 0) return {.is_closed = true};
      break;
    }
    const Bytes part =
        chunk.bytes.first(std::min(chunk.bytes.size(), destination.size() - byte_count));
    std::memcpy(&destination[byte_count], part.data(), part.size());
    byte_count += part.size();
    chunk.bytes = chunk.bytes.subspan(part.size());
    if (!chunk.bytes.empty()) break;
    link_->network_side.reactor.post([link = link_, chunk = std::move(chunk)]() mutable {
      link->network_side.free_chunks.push_back(std::move(chunk));
      link->network_socket->record_consumed_input();
    });
    input_.pop_front();
  }
  repeat_notification();
  return {.byte_count = byte_count};
}

io::TransferResult ClientSocket::send(Bytes source) {
  std::size_t byte_count = 0;
  for (; byte_count < source.size() && output_chunk_count_ < kSendChunkCountMax;
       ++output_chunk_count_) {
    Chunk chunk = link_->client_side.allocate_chunk();
    const Bytes part =
        source.subspan(byte_count, std::min(source.size() - byte_count, kChunkCapacityBytes));
    std::memcpy(chunk.storage.get(), part.data(), part.size());
    chunk.bytes = {chunk.storage.get(), part.size()};
    byte_count += part.size();
    link_->network_side.reactor.post([link = link_, chunk = std::move(chunk)]() mutable {
      link->network_socket->add_output(std::move(chunk));
    });
  }
  has_write_interest_ = byte_count < source.size();
  return {.byte_count = byte_count};
}

}  // namespace

class NetworkCores::Thread final : private io::Poller {
 public:
  Thread(reactor::Reactor& client_reactor, unsigned cpu) : client_side_{client_reactor} {
    reactor_.add_poller(*this);
    thread_ = reactor::start_thread("agent-network", cpu, [this] { reactor_.run(); });
  }
  ~Thread() override {
    reactor_.stop();
    thread_.join();
  }

  std::size_t get_socket_count() const { return client_side_.socket_count; }

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) {
    auto link = std::make_shared<Link>(Link{client_side_, network_side_});
    reactor_.post([this, link, endpoint] {
      link->network_socket = std::make_unique<NetworkSocket>(link, endpoint, ready_sockets_);
    });
    return std::make_unique<ClientSocket>(std::move(link));
  }

 private:
  bool poll(TimePoint /*now*/) override {
    const bool has_work = !ready_sockets_.empty();
    while (!ready_sockets_.empty()) {
      NetworkSocket& socket = take_front(ready_sockets_);
      socket.send_output();
      socket.receive_input();
    }
    return has_work;
  }
  TimePoint get_next_deadline() const override {
    return ready_sockets_.empty() ? kNever : kImmediately;
  }

  reactor::Reactor reactor_{{.is_spinning = true}};
  Side network_side_{reactor_};
  IntrusiveList<NetworkSocket> ready_sockets_;
  alignas(64) Side client_side_;
  std::jthread thread_;
};

NetworkCores::NetworkCores(reactor::Reactor& client_reactor, std::span<const unsigned> cpus)
    : client_reactor_(client_reactor) {
  for (const unsigned cpu : cpus) threads_.push_back(std::make_unique<Thread>(client_reactor, cpu));
}

NetworkCores::~NetworkCores() = default;

std::unique_ptr<io::Socket> NetworkCores::connect(const Endpoint& endpoint) {
  if (threads_.empty()) return client_reactor_.connect(endpoint);
  return (*std::ranges::min_element(threads_, {}, &Thread::get_socket_count))->connect(endpoint);
}

std::unique_ptr<io::DatagramSocket> NetworkCores::open_datagram_socket(const Endpoint& endpoint) {
  return client_reactor_.open_datagram_socket(endpoint);
}

}  // namespace keel::agent
