#include "transport/connection.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace keel::transport {
namespace {

// These bound the time of one system call and of its frames' handlers.
constexpr std::size_t kReceiveBytesMax = 128 << 10;
constexpr std::size_t kSendBytesMax = 4 * OutputBatch::kPacketBytes;
constexpr unsigned kConnectionsPerCallMax = 16;

// The input of one step, and the CPU time of a system call as the bytes that take as long.
constexpr std::size_t kStepReceiveBytes = 68 << 10;
constexpr std::size_t kReceiveCostBytes = 24 << 10;

constexpr std::size_t kScratchBytes = wire::kFrameBytesMax + kReceiveBytesMax;

std::uint32_t compute_frame_checksum(Bytes header_and_body) {
  return compute_checksum(header_and_body.subspan(sizeof(wire::FrameHeader::checksum)));
}

// Other frames are rare, and failure detection and failover wait for them.
bool is_batchable(wire::MessageType type) {
  using enum wire::MessageType;
  return type == kRead || type == kAppend || type == kForward || type == kPullBlocks;
}

void append(std::vector<std::byte>& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

Connection::Connection(ConnectionSet& set, std::size_t unsent_bytes_max)
    : set_(set), unsent_bytes_max_(unsent_bytes_max) {}

void Connection::attach_socket(std::unique_ptr<io::Socket> socket) {
  socket_ = std::move(socket);
  socket_->set_observer(*this);
}

void Connection::disconnect() {
  socket_.reset();
  unread_input_.unlink();
  ListNode<ReadableTag>::unlink();
  ListNode<UnflushedTag>::unlink();
  partial_frame_.clear();
  output_.clear();
  sent_bytes_ = 0;
  priority_bytes_ = 0;
  batch_ = {};
  is_socket_full_ = false;
  is_receiving_ = true;
  on_disconnect();
}

void Connection::send(wire::FrameHeader header, std::initializer_list<Bytes> body, Segments data) {
  if (!socket_) return;
  std::size_t body_bytes = 0;
  std::size_t data_bytes = 0;
  for (const Bytes segment : body) body_bytes += segment.size();
  for (const Bytes segment : data) data_bytes += segment.size();
  header.set_body_bytes(body_bytes);
  header.data_block_count = data_bytes / kBlockBytes;

  const std::size_t frame_offset = output_.size();
  append(output_, get_object_bytes(header));
  for (const Bytes segment : body) append(output_, segment);
  const std::uint32_t checksum = compute_frame_checksum(Bytes{output_}.subspan(frame_offset));
  std::memcpy(&output_[frame_offset], &checksum, sizeof(checksum));
  for (const Bytes segment : data) append(output_, segment);

  batch_.add_frame(set_.time_, header.slack_us * 1us);
  if (!is_batchable(header.type)) batch_.expedite();
  set_.is_busy_ = true;
  request_flush();
  update_read_interest();
}

void Connection::prioritize_output() {
  priority_bytes_ = get_unsent_bytes();
  if (priority_bytes_ == 0) return;
  batch_.expedite();
  ListNode<UnflushedTag>::unlink();
  request_flush();
}

void Connection::request_flush() {
  if (is_socket_full_ || get_unsent_bytes() == 0) return;
  link_once(priority_bytes_ > 0 ? set_.priority_unflushed_ : set_.unflushed_, *this);
}

void Connection::on_readable() {
  if (!unread_input_.is_linked()) {
    unread_input_.start_time = set_.time_;
    set_.unread_inputs_.push_back(unread_input_);
  }
  if (!expects_priority_input(set_.time_)) return link_once(set_.readable_, *this);
  // It may be waiting among the others.
  if (!std::exchange(has_priority_input_, true)) ListNode<ReadableTag>::unlink();
  link_once(set_.priority_readable_, *this);
}

Duration Connection::get_input_age() const { return set_.time_ - unread_input_.start_time; }

void Connection::on_writable() {
  is_socket_full_ = false;
  request_flush();
}

std::size_t Connection::receive(std::size_t byte_count_max) {
  has_priority_input_ = false;
  const MutableBytes scratch{set_.scratch_.get(), kScratchBytes};
  const std::size_t partial_bytes = partial_frame_.size();
  io::TransferResult result = socket_->receive(scratch.subspan(partial_bytes, byte_count_max));
  if (result.byte_count < byte_count_max) unread_input_.unlink();
  if (result.byte_count > 0) {
    on_receive();
    std::ranges::copy(partial_frame_, scratch.begin());
    Bytes input = scratch.first(partial_bytes + result.byte_count);
    result.is_closed |= !handle_frames(input);
    partial_frame_.assign(input.begin(), input.end());
  }
  if (result.is_closed) disconnect();
  return result.byte_count;
}

bool Connection::handle_frames(Bytes& input) {
  while (input.size() >= sizeof(wire::FrameHeader)) {
    wire::Frame frame;
    std::memcpy(&frame.header, input.data(), sizeof(frame.header));
    const wire::FrameHeader& header = frame.header;
    if (header.get_body_bytes() > wire::kBodyBytesMax ||
        header.data_block_count > kChunkBlockCount) {
      return false;
    }
    const std::size_t data_offset = sizeof(header) + header.get_body_bytes();
    const std::size_t data_bytes = std::size_t{header.data_block_count} * kBlockBytes;
    if (input.size() < data_offset + data_bytes) break;
    if (compute_frame_checksum(input.first(data_offset)) != header.checksum) return false;
    frame.body = input.subspan(sizeof(header), header.get_body_bytes());
    frame.data = input.subspan(data_offset, data_bytes);
    input = input.subspan(data_offset + data_bytes);
    if (!on_frame(frame)) return false;
  }
  return true;
}

std::size_t Connection::get_due_bytes() const {
  return batch_.get_due_bytes(get_unsent_bytes(), set_.time_);
}

void Connection::flush(std::size_t byte_count_max) {
  const Bytes slice =
      Bytes{output_}.subspan(sent_bytes_, std::min(get_due_bytes(), byte_count_max));
  const io::TransferResult result = socket_->send(slice);
  if (result.is_closed) return disconnect();
  priority_bytes_ -= std::min(priority_bytes_, result.byte_count);
  sent_bytes_ += result.byte_count;
  is_socket_full_ = result.byte_count < slice.size();
  batch_.record_send(get_unsent_bytes(), set_.time_);
  // Moving the rest down only after half has been sent keeps the copying linear.
  if (2 * sent_bytes_ >= output_.size()) {
    output_.erase(output_.begin(), output_.begin() + std::exchange(sent_bytes_, 0));
  }
  request_flush();
  update_read_interest();
}

void Connection::update_read_interest() {
  const bool should_receive = get_unsent_bytes() <= unsent_bytes_max_;
  if (should_receive == is_receiving_) return;
  is_receiving_ = should_receive;
  unread_input_.unlink();
  socket_->set_read_interest(should_receive);
}

ConnectionSet::ConnectionSet()
    : scratch_(std::make_unique_for_overwrite<std::byte[]>(kScratchBytes)) {}

unsigned ConnectionSet::receive_priority(TimePoint now) {
  return receive_from(priority_readable_, now);
}

unsigned ConnectionSet::flush_priority(TimePoint now) {
  time_ = now;
  return flush_due(priority_unflushed_, kConnectionsPerCallMax, kSendBytesMax, false);
}

bool ConnectionSet::receive(TimePoint now) { return receive_from(readable_, now) > 0; }

bool ConnectionSet::flush(TimePoint now) {
  time_ = now;
  const bool is_idle = !std::exchange(is_busy_, false);
  return flush_due(unflushed_, kConnectionsPerCallMax, kSendBytesMax, is_idle) > 0;
}

bool ConnectionSet::receive_step(TimePoint now) {
  time_ = now;
  std::size_t cost = 0;
  while (cost < kStepReceiveBytes && !readable_.empty()) {
    cost += kReceiveCostBytes + take_front(readable_).receive(kStepReceiveBytes - cost);
  }
  return cost > 0;
}

bool ConnectionSet::flush_step(TimePoint now, bool is_idle) {
  time_ = now;
  return flush_due(unflushed_, 1, OutputBatch::kPacketBytes, is_idle) > 0;
}

Duration ConnectionSet::get_input_age(TimePoint now) const {
  return unread_inputs_.empty() ? Duration{} : now - unread_inputs_.front().start_time;
}

TimePoint ConnectionSet::get_next_deadline() const {
  if (has_priority_input() || !readable_.empty() || !priority_unflushed_.empty()) {
    return kImmediately;
  }
  TimePoint deadline = kNever;
  for (const Connection& connection : unflushed_) {
    deadline = std::min(deadline, connection.batch_.get_idle_deadline());
    if (deadline <= time_ || connection.get_due_bytes() > 0) return kImmediately;
  }
  return deadline;
}

unsigned ConnectionSet::receive_from(ReadableList& connections, TimePoint now) {
  time_ = now;
  unsigned count = 0;
  for (; count < kConnectionsPerCallMax && !connections.empty(); ++count) {
    is_busy_ = true;
    take_front(connections).receive(kReceiveBytesMax);
  }
  return count;
}

unsigned ConnectionSet::flush_due(UnflushedList& connections, unsigned count_max,
                                  std::size_t byte_count_max, bool is_idle) {
  // A disconnect may destroy any connection, so none is flushed during the search.
  UnflushedList batch;
  unsigned count = 0;
  for (auto next = connections.begin(); next != connections.end() && count < count_max;) {
    const auto connection = next++;
    OutputBatch& output_batch = connection->batch_;
    if (is_idle && time_ >= output_batch.get_idle_deadline()) output_batch.expedite();
    if (connection->get_due_bytes() == 0) continue;
    batch.splice(batch.end(), connections, connection);
    ++count;
  }
  while (!batch.empty()) take_front(batch).flush(byte_count_max);
  return count;
}

}  // namespace keel::transport
