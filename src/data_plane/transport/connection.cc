#include "data_plane/transport/connection.h"

#include <algorithm>
#include <utility>

#include "data_plane/transport/transfer_cost.h"

namespace keel::transport {
namespace {

using qos::CoreScheduler;
using qos::Priority;
using wire::MessageType;

// What one short step receives: a packet, and the frame that it ends in.
constexpr std::size_t kStepReceiveBytes = 68 << 10;
constexpr std::size_t kReceiveBytesMax = 2 * kStepReceiveBytes;
// A packet can hold 500 reads, so a short step also ends after this many frames.
constexpr std::uint64_t kStepFrameCount = 64;

// A batch of this many frames is due, which keeps the peer supplied when frames are small.
constexpr std::uint32_t kBatchFrameCountMax = 30;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kRepeatTimeout = 500us;
// Output that has been due for longer than this waits for the core, and not for a batch.
constexpr Duration kSendDelayMax = 2ms;

// Other frames are rare, and failure detection and failover wait for them.
bool is_batchable(MessageType type) {
  using enum MessageType;
  return type == kRead || type == kAppend || type == kForward || type == kPullBlocks;
}

// These are frequent, and their prompt reply shows a loss. A shard that pauses for a moment gets
// queries from hundreds of clients at once, which over TCP would prolong the pause many times.
bool may_use_datagram(MessageType type) {
  using enum MessageType;
  return type == kRead || type == kAppend || type == kStage || type == kAccept || type == kRenew ||
         type == kPing;
}

}  // namespace

ConnectionContext::ConnectionContext(CoreScheduler& core_scheduler)
    : scheduler(core_scheduler),
      receive_buffer(
          std::make_unique_for_overwrite<std::byte[]>(wire::kFrameBytesMax + kReceiveBytesMax)) {}

Connection::Connection(ConnectionContext& context, std::size_t unsent_bytes_max)
    : scheduler_(context.scheduler),
      receive_buffer_(context.receive_buffer.get()),
      unsent_bytes_max_(unsent_bytes_max) {}

void Connection::attach_socket(std::unique_ptr<io::Socket> socket) {
  socket_ = std::move(socket);
  socket_->set_observer(*this);
}

void Connection::attach_port(DatagramPort& port, const wire::Challenge& challenge,
                             const Endpoint& peer) {
  DatagramPort::Receiver& receiver = *this;
  route_.emplace(port, receiver, challenge, peer);
  next_probe_time_ = kImmediately;
}

void Connection::disconnect() {
  socket_.reset();
  route_.reset();
  receive_job_.unlink();
  send_job_.unlink();
  unread_input_time_ = kNever;
  buffered_input_.clear();
  has_buffered_frames_ = false;
  received_frame_count_ = 0;
  reorder_buffer_ = {};
  output_ = {};
  batch_ = {};
  is_socket_full_ = may_send_datagrams_ = false;
  is_receiving_ = true;
  on_disconnect();
}

bool Connection::is_waiting_for_core() const {
  return receive_job_.is_linked() || (route_ && route_->get_port().has_backlog()) ||
         (send_job_.is_linked() && scheduler_.get_time() - batch_.slack_end > kSendDelayMax);
}

// ---- Input ----

void Connection::record_request_priority(Priority priority) {
  input_priority_.record(priority, scheduler_.get_time());
}

// A socket that the last step did not empty is due at once. A backlog then moves on to the tag
// scheduler, instead of waiting in the sockets in arrival order. See journal/reservable-iops.md.
void Connection::on_readable() {
  if (receive_job_.is_linked()) return;
  const bool may_wait = input_priority_.get() == Priority::kBulk && unread_input_time_ == kNever;
  unread_input_time_ = std::min(unread_input_time_, scheduler_.get_time());
  scheduler_.schedule(receive_job_, input_priority_.get(),
                      may_wait ? CoreScheduler::kBatchDelay : 0ns);
}

Duration Connection::get_input_age() const {
  return std::max(scheduler_.get_time() - unread_input_time_, Duration{});
}

Duration Connection::receive_stream() {
  scheduler_.end_poll();
  const std::size_t byte_count_max =
      std::min(scheduler_.get_step_scale() * kStepReceiveBytes, kReceiveBytesMax);
  const std::size_t buffered_bytes = buffered_input_.size();
  const bool was_interrupted = std::exchange(has_buffered_frames_, false);
  io::TransferResult result;
  if (!was_interrupted)
    result = socket_->receive({receive_buffer_ + buffered_bytes, byte_count_max});
  Bytes input{receive_buffer_, buffered_bytes + result.byte_count};
  const std::size_t input_bytes = input.size();
  if (result.byte_count > 0) {
    if (is_shard()) suspend_datagrams();
    on_receive(Input::kStream);
  }
  if (was_interrupted || result.byte_count > 0) {
    std::ranges::copy(buffered_input_, receive_buffer_);
    const std::uint64_t frame_count_max =
        received_frame_count_ + scheduler_.get_step_scale() * kStepFrameCount;
    result.is_closed |= !handle_frames(input, frame_count_max);
    buffered_input_.assign(input.begin(), input.end());
    has_buffered_frames_ = received_frame_count_ == frame_count_max && !input.empty();
    result.is_closed = result.is_closed || !handle_early_datagrams();
  }
  // The socket does not repeat a notification that came while the frames were buffered.
  if (was_interrupted || has_buffered_frames_) {
    on_readable();
  } else if (result.byte_count < byte_count_max) {
    unread_input_time_ = kNever;
  }
  if (result.is_closed) disconnect();
  return get_receive_cost(input_bytes - input.size());
}

void Connection::on_datagram(const wire::DatagramHeader& header, Bytes payload) {
  if (header.kind == wire::DatagramKind::kProbe) {
    if (!payload.empty()) may_send_datagrams_ = !is_shard();
    if (!is_shard()) on_probe_echo();
    return;
  }
  if (!is_receiving_) return;
  reorder_buffer_.record_header(header, received_frame_count_, scheduler_.get_time());
  if (header.kind == wire::DatagramKind::kRepeatRequest) {
    const OutputQueue::Datagram datagram = output_.get_repeated_datagram(header.frame_index);
    if (!datagram.frames.empty()) {
      route_->send(datagram.header, datagram.frames);
      on_receive(Input::kAfterLoss);
    }
  } else if (header.frame_index == received_frame_count_) {
    on_receive(Input::kDatagram);
    if (!handle_datagram_frames(payload)) return disconnect();
  } else if (reorder_buffer_.add_datagram(header.frame_index, payload, received_frame_count_)) {
    const bool has_overtaken_stream = received_frame_count_ < header.stream_frame_count;
    on_receive(has_overtaken_stream ? Input::kDatagram : Input::kAfterLoss);
  }
  if (!handle_early_datagrams()) disconnect();
}

bool Connection::handle_early_datagrams() {
  while (const auto frames = reorder_buffer_.take_datagram(received_frame_count_))
    if (!handle_datagram_frames(*frames)) return false;
  if (reorder_buffer_.has_gap(received_frame_count_)) {
    request_repeat();
    // The request may be lost too. After one more attempt, the client's pings cause further ones.
    scheduler_.get_timers().schedule(repeat_timer_, scheduler_.get_time() + kRepeatTimeout);
  }
  return true;
}

void Connection::request_repeat() {
  if (reorder_buffer_.take_gap(received_frame_count_, scheduler_.get_time()))
    route_->send(output_.make_header(wire::DatagramKind::kRepeatRequest, received_frame_count_));
}

bool Connection::handle_datagram_frames(Bytes frames) {
  may_send_datagrams_ |= is_shard();
  return handle_frames(frames) && frames.empty();
}

bool Connection::handle_frames(Bytes& input, std::uint64_t frame_count_max) {
  wire::Frame frame;
  const wire::FrameHeader& header = frame.header;
  while (received_frame_count_ < frame_count_max && wire::BodyReader{input}.read(frame.header)) {
    if (header.get_body_bytes() > wire::kBodyBytesMax ||
        header.data_block_count > kChunkBlockCount) {
      return false;
    }
    const std::size_t data_offset = sizeof(header) + header.get_body_bytes();
    const std::size_t data_bytes = header.get_data_bytes();
    if (input.size() < data_offset + data_bytes) break;
    if (compute_frame_checksum(input.first(data_offset)) != header.checksum) return false;
    frame.body = input.subspan(sizeof(header), header.get_body_bytes());
    frame.data = input.subspan(data_offset, data_bytes);
    input = input.subspan(data_offset + data_bytes);
    if (!handle_frame(frame)) return false;
  }
  return true;
}

bool Connection::handle_frame(const wire::Frame& frame) {
  // The kHello of another protocol version may have no frame numbers.
  if (frame.header.type != MessageType::kHello) {
    const auto distance =
        static_cast<std::int32_t>(frame.header.frame_index - received_frame_count_);
    if (distance < 0) return true;  // A repeat of a frame that has arrived.
    if (distance > 0 || !output_.record_acknowledgment(frame.header.received_frame_count))
      return false;
  }
  ++received_frame_count_;
  return on_frame(frame);
}

// ---- Output ----

void Connection::send(const wire::FrameHeader& header, std::initializer_list<Bytes> body,
                      Segments data, Priority priority) {
  if (!socket_) return;
  output_.add_frame(header, body, data, received_frame_count_);
  add_to_batch(header, priority);
}

void Connection::send_buffer(const wire::FrameHeader& header, std::initializer_list<Bytes> body,
                             const Buffer& data) {
  if (!socket_) return;
  output_.add_buffer_frame(header, body, data, received_frame_count_);
  add_to_batch(header, header.priority);
}

void Connection::add_to_batch(const wire::FrameHeader& header, Priority priority) {
  const TimePoint now = scheduler_.get_time();
  batch_.start_time = std::min(batch_.start_time, now);
  batch_.slack_end = std::min({batch_.slack_end, now + header.slack_us * 1us, now + kSlackMax});
  batch_.priority = std::min(batch_.priority, priority);
  const bool is_own_ping = header.type == MessageType::kPing && !is_shard();
  // A bulk ping measures the stream, and finds a connection that the shard no longer has.
  batch_.needs_stream |=
      !may_use_datagram(header.type) || (is_own_ping && priority == Priority::kBulk);
  if (priority != Priority::kBulk || !is_batchable(header.type))
    batch_.due_bytes = output_.get_unsent_bytes();
  schedule_output();
  update_read_interest();
}

void Connection::schedule_output() {
  if (is_socket_full_ || output_.get_unsent_bytes() == 0) return;
  const TimePoint now = scheduler_.get_time();
  if (batch_.priority != Priority::kBulk) {
    // The rest of a burst that is ready now goes first, and shares the packet.
    scheduler_.schedule(send_job_, batch_.priority, 2 * CoreScheduler::kStepCost);
  } else if (batch_.due_bytes > 0 || output_.get_unsent_bytes() >= kPacketBytes) {
    scheduler_.schedule(send_job_, Priority::kBulk);
  } else if (now < batch_.slack_end) {
    scheduler_.get_timers().schedule(slack_timer_, batch_.slack_end);
  } else {
    const bool is_full = output_.get_unsent_frame_count() >= kBatchFrameCountMax;
    const Duration delay = batch_.start_time + 2 * CoreScheduler::kBatchDelay - now;
    scheduler_.schedule(send_job_, Priority::kBulk, is_full ? 0ns : std::max(delay, 0ns));
  }
}

Duration Connection::send_output() {
  if (!may_send_datagrams_ || batch_.needs_stream || !output_.fits_datagram()) return send_stream();
  const auto [header, frames] = output_.take_datagram();
  route_->send(header, frames);
  batch_ = {};
  on_datagram_sent();
  return get_send_cost(frames.size());
}

Duration Connection::send_stream() {
  const TimePoint now = scheduler_.get_time();
  if (route_ && !is_shard() && !may_send_datagrams_ && now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    send_padded_probe();
  }
  // Repeated datagrams come first, so the end of the due frames is counted from the end.
  const bool has_due_frames = batch_.due_bytes > 0;
  const std::size_t waiting_bytes = output_.get_unsent_bytes() - batch_.due_bytes;
  const std::size_t stream_bytes = output_.commit_stream();
  const std::size_t remainder =
      has_due_frames || stream_bytes < kPacketBytes ? 0 : stream_bytes % kPacketBytes;
  const std::size_t byte_count =
      std::min({stream_bytes - remainder, scheduler_.get_step_scale() * kPacketBytes,
                OutputQueue::kPeekBytesMax});
  const auto segments = output_.peek_stream(byte_count);
  const io::TransferResult result = socket_->send_segments({segments.data(), segments.size()});
  if (result.is_closed) {
    disconnect();
    return get_send_cost(0);
  }
  output_.consume_stream(result.byte_count);
  is_socket_full_ = result.byte_count < byte_count;

  const std::size_t unsent_bytes = output_.get_unsent_bytes();
  if (unsent_bytes == 0) {
    batch_ = {};
  } else if (has_due_frames && unsent_bytes > waiting_bytes) {
    batch_.due_bytes = unsent_bytes - waiting_bytes;
  } else {
    batch_ = {.start_time = now, .slack_end = now + (batch_.slack_end - batch_.start_time)};
  }
  schedule_output();
  update_read_interest();
  return get_send_cost(result.byte_count);
}

void Connection::on_writable() {
  is_socket_full_ = false;
  schedule_output();
}

void Connection::update_read_interest() {
  const bool should_receive = output_.get_unsent_bytes() <= unsent_bytes_max_;
  if (should_receive == is_receiving_) return;
  is_receiving_ = should_receive;
  unread_input_time_ = kNever;
  socket_->set_read_interest(should_receive);
}

}  // namespace keel::transport
