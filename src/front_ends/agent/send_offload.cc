#include "front_ends/agent/send_offload.h"

#include <algorithm>
#include <utility>

#include "common/reactor/socket_setup.h"

namespace keel::agent {
namespace {

// Smaller packets are too rare to matter, such as pings. Ten read requests have this size.
constexpr std::size_t kOffloadBytesMin = 1024;
// A socket stops sharing its buffer after this long without a sent packet. Either it has no more,
// or the idle cores are too few or have lost their CPUs.
constexpr Duration kSharingTimeout = 300us;

}  // namespace

// While it has a buffer, all its output passes through that. Once the sharing ends, it sends the
// rest of the buffer by itself, which also handles a full socket and errors.
class SendOffload::Socket final : public io::Socket, public ListNode<>, private io::SocketObserver {
 public:
  Socket(SendOffload& offload, reactor::FileDescriptor descriptor)
      : offload_(offload),
        descriptor_(descriptor.get()),
        socket_(offload.reactor_.adopt_socket(std::move(descriptor))) {}
  ~Socket() override {
    if (buffer_ == nullptr) return;
    const std::lock_guard lock(buffer_->get_mutex());
    while (can_send_packet()) send_packet();
    buffer_->release();
  }

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    socket_->set_observer(*this);
  }
  void set_read_interest(bool is_enabled) override {
    is_receive_deferred_ &= is_enabled;
    socket_->set_read_interest(is_enabled);
  }
  io::TransferResult receive(MutableBytes destination) override;
  io::TransferResult send(Bytes source) override {
    const io::Segment segment{source};
    return send_segments({&segment, 1});
  }
  io::TransferResult send_segments(std::span<const io::Segment> segments) override;

  // Both require a buffer.
  void poll(TimePoint now);
  bool needs_poll() const { return !is_full_ || is_receive_deferred_; }

 private:
  void on_readable() override { observer_->on_readable(); }
  void on_writable() override {
    is_full_ = false;
    if (buffer_ == nullptr) observer_->on_writable();
  }

  bool can_send_packet() const { return buffer_->get_packet_count() > 0 && !is_full_; }
  void send_packet();
  void drain_buffer();

  SendOffload& offload_;
  const int descriptor_;
  const std::unique_ptr<io::Socket> socket_;
  io::SocketObserver* observer_ = nullptr;

  SendBuffer* buffer_ = nullptr;
  std::uint32_t sent_count_ = 0;
  TimePoint progress_time_;
  bool is_full_ = false;  // The kernel's buffer, until on_writable.
  bool has_write_interest_ = false;
  bool is_receive_deferred_ = false;
  bool has_failed_ = false;
};

// During another core's call, the kernel's lock of the socket would put this thread to sleep.
io::TransferResult SendOffload::Socket::receive(MutableBytes destination) {
  if (has_failed_) return {.is_closed = true};
  if (buffer_ == nullptr) return socket_->receive(destination);
  const std::unique_lock lock(buffer_->get_mutex(), std::try_to_lock);
  is_receive_deferred_ = !lock;
  return lock ? socket_->receive(destination) : io::TransferResult{};
}

io::TransferResult SendOffload::Socket::send_segments(std::span<const io::Segment> segments) {
  if (has_failed_) return {.is_closed = true};
  const std::size_t size_bytes = io::count_bytes(segments);
  if (size_bytes == 0) return {};
  if (buffer_ == nullptr) {
    if (size_bytes >= kOffloadBytesMin && offload_.may_offload())
      buffer_ = offload_.claim_buffer(descriptor_);
    if (buffer_ == nullptr) return socket_->send_segments(segments);
    progress_time_ = kNever;  // The next poll knows the time.
    offload_.buffered_sockets_.push_back(*this);
  }
  const std::size_t byte_count = buffer_->is_shared() ? buffer_->append(segments) : 0;
  has_write_interest_ = byte_count < size_bytes;
  return {.byte_count = byte_count};
}

void SendOffload::Socket::poll(TimePoint now) {
  const std::uint32_t sent_count = buffer_->get_sent_count();
  if (std::exchange(sent_count_, sent_count) != sent_count || progress_time_ == kNever)
    progress_time_ = now;
  if (now - progress_time_ >= kSharingTimeout || !offload_.may_offload()) buffer_->stop_sharing();
  if (!buffer_->is_shared()) drain_buffer();

  if (std::exchange(is_receive_deferred_, false)) observer_->on_readable();
  const bool is_writable =
      buffer_ == nullptr ||
      (buffer_->is_shared() && buffer_->get_packet_count() < SendBuffer::kPacketCountMax);
  if (is_writable && std::exchange(has_write_interest_, false)) observer_->on_writable();
}

void SendOffload::Socket::send_packet() {
  const std::span<const io::Segment> packet = buffer_->peek_packet();
  const io::TransferResult result = socket_->send_segments(packet);
  has_failed_ = result.is_closed;
  is_full_ = result.byte_count < io::count_bytes(packet);
  buffer_->consume_bytes(result.byte_count);
}

void SendOffload::Socket::drain_buffer() {
  const std::unique_lock lock(buffer_->get_mutex(), std::try_to_lock);
  if (!lock) return;
  if (can_send_packet()) send_packet();
  if (buffer_->get_packet_count() > 0 && !has_failed_) return;
  std::exchange(buffer_, nullptr)->release();
  unlink();
  is_receive_deferred_ |= has_failed_;
}

SendOffload::SendOffload(reactor::Reactor& reactor, std::shared_ptr<SendOffloadGroup> group,
                         bool is_spinning)
    : reactor_(reactor), group_(std::move(group)), is_spinning_(is_spinning) {}

SendOffload::~SendOffload() { group_->idle_core_count -= is_idle_; }

std::unique_ptr<io::Socket> SendOffload::connect(const Endpoint& endpoint) {
  return std::make_unique<Socket>(*this, reactor::start_tcp_connection(endpoint));
}

bool SendOffload::poll(TimePoint now) {
  for (auto next = buffered_sockets_.begin(); next != buffered_sockets_.end();) next++->poll(now);

  if (std::exchange(has_request_, false)) idle_time_ = now + kIdleTime;
  const bool is_idle = is_spinning_ && !reactor_.may_block() && now >= idle_time_;
  if (std::exchange(is_idle_, is_idle) != is_idle) group_->idle_core_count += is_idle ? 1 : -1;
  return is_idle && send_for_other_cores();
}

// An idle core must withdraw before it blocks.
TimePoint SendOffload::get_next_deadline() const {
  const bool needs_poll = std::ranges::any_of(buffered_sockets_, &Socket::needs_poll);
  return is_idle_ || needs_poll ? kImmediately : kNever;
}

// A conforming request must not depend on a second CPU.
bool SendOffload::may_offload() const {
  return !is_idle_ && group_->idle_core_count > 0 && !scheduler_->has_short_steps();
}

SendBuffer* SendOffload::claim_buffer(int descriptor) {
  for (SendBuffer& buffer : group_->buffers)
    if (buffer.try_claim(descriptor)) return &buffer;
  return nullptr;
}

// A request for this core's own volumes waits for at most this one packet.
bool SendOffload::send_for_other_cores() {
  auto& buffers = group_->buffers;
  for (std::size_t count = 0; count < buffers.size(); ++count)
    if (buffers[next_buffer_index_++ % buffers.size()].try_send_packet()) return true;
  return false;
}

}  // namespace keel::agent
