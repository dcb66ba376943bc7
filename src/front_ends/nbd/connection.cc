#include "front_ends/nbd/connection.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/logging/log.h"

namespace keel::nbd {
namespace {

// The CPU time of a message or a system call, as the number of bytes that take as long to transfer.
constexpr std::size_t kMessageCostBytes = 1 << 10;
constexpr std::size_t kSystemCallCostBytes = 4 << 10;

// From this size, a system call of its own is cheaper than a copy through the buffers.
constexpr std::size_t kDirectTransferBytesMin = 32 << 10;

constexpr Duration kAdmissionRetryDelay = 2ms;

}  // namespace

Connection::Connection(ExportContext& context, std::unique_ptr<io::Socket> socket,
                       bool is_read_only)
    : context_(context),
      socket_(std::move(socket)),
      negotiation_(context.name, context.volume, is_read_only),
      negotiation_timer_([this] { close(); }) {
  socket_->set_observer(*this);
  TimerQueue& timers = context.server.get_timers();
  timers.schedule(negotiation_timer_,
                  timers.get_time() + context.server.get_options().negotiation_timeout);
  copy_handshake_output();
  Connection::wake();
}

std::size_t Connection::serve(std::size_t slice_bytes) {
  // Replies go first, because sending them frees the memory that new requests need.
  std::size_t cost = send_slice(slice_bytes);
  cost += parse_input(slice_bytes);
  if (input_state_ == InputState::kIncomplete && is_readable_) {
    cost += receive_slice(slice_bytes);
    cost += parse_input(slice_bytes);
  }
  update_read_interest();
  if (input_state_ == InputState::kRunnable || can_send()) wake();
  return cost;
}

void Connection::close() {
  if (socket_ != nullptr) {
    socket_->set_read_interest(false);
    retired_socket_ = std::move(socket_);
  }
  end_input();
  output_ = {};
  context_.reply_gate.cancel_wait(*this);
  while (!replies_.empty()) destroy_command(replies_.front());
  wake();
}

void Connection::resume_handshake() {
  if (!is_negotiated()) wake();
}

bool Connection::is_finished() const {
  return input_state_ == InputState::kEnded && !has_commands() && !has_output();
}

void Connection::wake() {
  if (!ListNode<Connection>::is_linked()) context_.ready_connections.push_back(*this);
  context_.server.schedule(context_.task);
}

// The volume applies overlapping requests in the order of submission. So it is enough that the
// client was alive after the last request of another connection arrived.
bool Connection::may_submit(const exports::Command& command) {
  if (socket_ == nullptr) return false;
  const bool changes_foreign_read = WriterExclusion::changes_foreign_read(*this, command);
  if (changes_foreign_read ||
      WriterExclusion::changes_data_after_standby(*this, command, context_.volume)) {
    log_exclusion(changes_foreign_read ? "another connection has read the range of its write"
                                       : "another host has had the lease");
    close();
    return false;
  }
  if (context_.verified_connection != this && socket_->has_hung_up()) return false;
  context_.verified_connection = this;
  return true;
}

void Connection::on_submission(const exports::Command& command) {
  if (!is_read_only()) context_.writer_exclusion.record_submission(*this, command);
}

bool Connection::is_negotiated() const {
  return negotiation_.get_state() == Negotiation::State::kSucceeded;
}

void Connection::on_replacement() {
  log_exclusion("another connection has written");
  close();
}

void Connection::log_exclusion(const char* reason) const {
  if (has_hung_up()) return;
  logging::log_warning("closed an NBD connection over TCP, whose client may be dead",
                       {{"volume", context_.name}, {"reason", reason}});
}

void Connection::on_readable() {
  is_readable_ = true;
  wake();
}

void Connection::on_writable() {
  is_writable_ = true;
  wake();
}

void Connection::on_reply(Command& command) {
  // Only the end of the stream can report an error in the middle of a reply.
  if (socket_ == nullptr || command.peek_reply().empty()) {
    end_input();
    destroy_command(command);
    return wake();
  }
  qos::CoreScheduler& scheduler = context_.server.get_scheduler();
  if (!has_output() && context_.task.get_priority(scheduler.get_time()) == qos::Priority::kBulk)
    reply_batch_.hold(scheduler);
  replies_.push_back(command);
  reply_batch_.record_reply(command.operation == Operation::kWrite ? 0
                                                                   : command.get_payload().size());
}

void Connection::on_resubmission(Command& command) {
  if (!command.is_split_write()) {
    context_.flow_control.submit(*this, command);
  } else if (input_state_ == InputState::kEnded) {
    destroy_command(command);
  } else {
    reply_batch_.cancel_command();
    incoming_write_ = {&command, command.length_bytes, command.get_piece_error()};
  }
  wake();  // The completion may also have ended a busy period of the volume.
}

std::size_t Connection::receive_slice(std::size_t slice_bytes) {
  is_readable_ = false;
  if (context_.verified_connection != this) context_.verified_connection = nullptr;
  io::TransferResult result;
  if (incoming_write_.remaining_bytes >= kDirectTransferBytesMin && !incoming_write_.error) {
    const MutableBytes rest =
        incoming_write_.command->get_piece_data().last(incoming_write_.remaining_bytes);
    result = socket_->receive(rest.first(std::min(rest.size(), slice_bytes)));
    incoming_write_.remaining_bytes -= result.byte_count;
  } else {
    if (!input_.empty()) std::memmove(input_storage_.data(), input_.data(), input_.size());
    // What remains is one incomplete header or option, which is smaller than any slice.
    const MutableBytes storage{input_storage_.data(), slice_bytes + kHeaderAllowanceBytes};
    result = socket_->receive(storage.subspan(input_.size()));
    input_ = {input_storage_.data(), input_.size() + result.byte_count};
  }
  if (result.is_closed) end_input();
  return kSystemCallCostBytes + result.byte_count;
}

std::size_t Connection::parse_input(std::size_t slice_bytes) {
  if (input_state_ == InputState::kEnded) return 0;
  std::size_t cost = 0;
  for (; cost < slice_bytes; cost += kMessageCostBytes) {
    if (incoming_write_.command != nullptr) {
      input_state_ = parse_write_payload();
    } else if (is_negotiated()) {
      input_state_ = parse_request();
    } else {
      input_state_ = parse_handshake();
    }
    if (socket_ == nullptr) input_state_ = InputState::kEnded;  // may_submit has closed it.
    if (input_state_ != InputState::kRunnable) break;
  }
  return cost;
}

Connection::InputState Connection::parse_handshake() {
  if (has_output() || !context_.volume.is_size_recorded()) return InputState::kBlocked;
  if (!negotiation_.consume_message(input_)) return InputState::kIncomplete;
  copy_handshake_output();
  if (negotiation_.is_relayed() && !is_read_only())
    context_.writer_exclusion.add_relayed_member(*this, context_.volume);
  if (is_negotiated()) negotiation_timer_.cancel();
  return negotiation_.get_state() == Negotiation::State::kEnded ? InputState::kEnded
                                                                : InputState::kRunnable;
}

Connection::InputState Connection::parse_request() {
  if (split_command_ != nullptr) return InputState::kBlocked;
  Bytes remainder = input_;
  const Extensions& extensions = negotiation_.get_extensions();
  const auto header = take_request_header(remainder, extensions);
  if (!header) return InputState::kIncomplete;
  // After a wrong magic number the stream has no known message boundary, so no reply is possible.
  if (header->magic != kExtendedRequestMagic || header->get_type() == CommandType::kDisconnect) {
    return InputState::kEnded;
  }
  const auto error = validate_request(*header, extensions, context_.volume);
  if (!error && changes_data(*header)) {
    TimerQueue& timers = context_.server.get_timers();
    const auto admission = context_.writer_exclusion.admit_write(*this, timers.get_time());
    if (admission == WriterExclusion::Admission::kWaiting) {
      timers.schedule(admission_timer_, timers.get_time() + kAdmissionRetryDelay);
      return InputState::kBlocked;
    }
    if (admission == WriterExclusion::Admission::kExcluded) {
      log_exclusion("another connection has written, or a later one is open");
      end_input();
      return InputState::kEnded;
    }
  }
  std::size_t payload_bytes = error ? 0 : get_payload_bytes(*header);
  while (!context_.flow_control.try_reserve(*this, payload_bytes)) {
    if (payload_bytes <= kChunkBytes || !context_.flow_control.should_split_request(*this))
      return InputState::kBlocked;
    payload_bytes = kChunkBytes;
  }

  input_ = remainder;
  CommandObserver& observer = *this;
  Command& command = context_.commands.create(
      *header, context_.server.get_payloads().allocate(payload_bytes), extensions, observer);
  if (!command.is_last_piece()) split_command_ = &command;
  if (!has_payload(*header, extensions)) {
    start_command(command, error);
    return InputState::kRunnable;
  }
  incoming_write_ = {&command, error ? header->length_bytes.value() : command.length_bytes, error};
  return parse_write_payload();
}

Connection::InputState Connection::parse_write_payload() {
  auto& [command, remaining_bytes, error] = incoming_write_;
  const std::size_t byte_count = std::min(remaining_bytes, input_.size());
  if (!error && byte_count > 0) {
    std::memcpy(command->get_piece_data().last(remaining_bytes).data(), input_.data(), byte_count);
  }
  input_ = input_.subspan(byte_count);
  remaining_bytes -= byte_count;
  if (remaining_bytes > 0) return InputState::kIncomplete;
  start_command(*std::exchange(command, nullptr), error);
  return InputState::kRunnable;
}

void Connection::start_command(Command& command, const std::optional<CommandError>& error) {
  reply_batch_.record_command();
  if (error) {
    command.fail(*error);
  } else if (command.needs_submission()) {
    context_.flow_control.submit(*this, command);
  } else {
    command.on_completion({});
  }
}

void Connection::end_input() {
  input_state_ = InputState::kEnded;
  if (incoming_write_.command != nullptr) destroy_command(*incoming_write_.command);
  incoming_write_ = {};
  context_.flow_control.cancel_reservation(*this);
}

// Changing the interest is a system call, so it is suspended only once unneeded input is pending.
void Connection::update_read_interest() {
  if (socket_ == nullptr || input_state_ == InputState::kRunnable) return;
  const bool needs_input = input_state_ == InputState::kIncomplete;
  if (needs_input == has_read_interest_ || (!needs_input && !is_readable_)) return;
  has_read_interest_ = needs_input;
  socket_->set_read_interest(needs_input);
}

bool Connection::can_send() {
  return is_writable_ && !reply_batch_.is_held() && (!output_.empty() || has_released_reply());
}

bool Connection::has_released_reply() {
  if (replies_.empty()) return false;
  if (is_first_reply_released_) return true;
  const Command& command = replies_.front();
  const std::size_t byte_count =
      command.operation == Operation::kBlockStatus ? 0 : command.get_piece_data().size();
  is_first_reply_released_ =
      !command.needs_submission() || context_.reply_gate.try_pass(*this, byte_count);
  return is_first_reply_released_;
}

std::size_t Connection::send_slice(std::size_t slice_bytes) {
  if (is_writable_ && blocked_time_ != kNever)
    context_.reply_gate.record_blocked_output(std::exchange(blocked_time_, kNever));
  if (!can_send()) return 0;
  io::TransferResult result;
  if (output_.empty() && replies_.front().peek_reply().size() >= kDirectTransferBytesMin) {
    const Bytes rest = replies_.front().peek_reply();
    result = send_bytes(rest.first(std::min(rest.size(), slice_bytes)));
    consume_reply(result.byte_count);
  } else {
    if (output_.empty()) fill_output(slice_bytes + kHeaderAllowanceBytes);
    result = send_bytes(output_);
    output_ = output_.subspan(result.byte_count);
  }
  if (result.is_closed) close();
  return kSystemCallCostBytes + result.byte_count;
}

io::TransferResult Connection::send_bytes(Bytes bytes) {
  const io::TransferResult result = socket_->send(bytes);
  is_writable_ = result.byte_count == bytes.size();
  if (!is_writable_) {
    blocked_time_ = context_.server.get_timers().get_time();
    context_.reply_gate.cancel_wait(*this);
  }
  return result;
}

void Connection::fill_output(std::size_t size_bytes_max) {
  std::size_t size_bytes = 0;
  while (size_bytes < size_bytes_max && has_released_reply()) {
    const Bytes part = replies_.front().peek_reply();
    // Of a large payload, only as much is copied as makes the header's system call worthwhile.
    const bool is_large = part.size() > kChunkBytes;
    if (is_large) size_bytes_max = std::min(size_bytes_max, size_bytes + kDirectTransferBytesMin);
    const std::size_t byte_count = std::min(part.size(), size_bytes_max - size_bytes);
    std::memcpy(&output_storage_[size_bytes], part.data(), byte_count);
    size_bytes += byte_count;
    consume_reply(byte_count);
  }
  output_ = {output_storage_.data(), size_bytes};
}

void Connection::consume_reply(std::size_t byte_count) {
  Command& command = replies_.front();
  command.consume_reply(byte_count);
  if (!command.peek_reply().empty()) return;
  is_first_reply_released_ = false;
  if (command.is_last_piece()) return destroy_command(command);
  replies_.pop_front();
  command.advance_piece();
  start_command(command, std::nullopt);
}

void Connection::copy_handshake_output() {
  const std::vector<std::byte> bytes = negotiation_.take_output();
  std::copy(bytes.begin(), bytes.end(), output_storage_.begin());
  output_ = {output_storage_.data(), bytes.size()};
}

void Connection::destroy_command(Command& command) {
  if (split_command_ == &command) split_command_ = nullptr;
  context_.flow_control.release(*this, command.get_payload().size());
  context_.commands.destroy(command);
}

}  // namespace keel::nbd
