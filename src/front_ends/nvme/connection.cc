#include "front_ends/nvme/connection.h"

#include <utility>

namespace keel::nvme {
namespace {

// The CPU time of a PDU or a system call, as the number of bytes that take as long to transfer.
constexpr std::size_t kPduCostBytes = 1 << 10;
constexpr std::size_t kSystemCallCostBytes = 4 << 10;

// With this much of a PDU missing, a receive stops near its end, so that little has to be moved.
constexpr std::size_t kLargeRemainderBytes = 32 << 10;

// The granularity that the controller reports for its keep-alive timer.
constexpr Duration kKeepAliveGranularity = 1s;
constexpr std::uint16_t kNoFlowControlHead = 0xffff;

}  // namespace

Connection::Connection(ExportContext& context, std::shared_ptr<Controller> controller,
                       std::unique_ptr<io::Socket> socket, const ConnectRequest& request)
    : context_(context),
      controller_(std::move(controller)),
      socket_(std::move(socket)),
      format_(request.format),
      queue_id_(request.queue_id),
      queue_depth_(request.queue_depth),
      has_flow_control_(request.has_flow_control) {
  socket_->set_observer(*this);
  if (queue_id_ == 0) restart_keep_alive_timer();
  respond(request.command_id, {.result = controller_->get_id()});
}

std::size_t Connection::serve(std::size_t slice_bytes) {
  // Replies go first, because sending them frees the memory that new commands need.
  std::size_t cost = send_slice(slice_bytes);
  cost += parse_input(slice_bytes);
  if (input_state_ == InputState::kIncomplete && is_readable_) {
    cost += receive_slice(slice_bytes);
    cost += parse_input(slice_bytes);
  }
  if (!is_open_) return cost;
  if (queue_id_ == 0) {
    if (const auto command_id = controller_->take_event_request())
      respond(*command_id, {.result = kNamespaceChangeEvent});
  }
  update_read_interest();
  if (input_state_ == InputState::kRunnable || can_send()) wake();
  return cost;
}

void Connection::wake() {
  link_once(context_.ready_connections, *this);
  context_.server.schedule(context_.task);
}

void Connection::close() {
  if (!std::exchange(is_open_, false)) return;
  socket_->set_read_interest(false);
  keep_alive_timer_.cancel();
  context_.flow_control.cancel_reservation(*this);
  context_.reply_gate.cancel_wait(*this);
  output_.splice(output_.end(), replies_);
  while (!output_.empty()) destroy_command(output_.front());
  wake();
  if (queue_id_ == 0) context_.close_io_queues(*controller_);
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
  if (!is_open_) {
    destroy_command(command);
    return wake();
  }
  qos::CoreScheduler& scheduler = context_.server.get_scheduler();
  if (replies_.empty() && output_.empty() &&
      context_.task.get_priority(scheduler.get_time()) == qos::Priority::kBulk) {
    reply_batch_.hold(scheduler);
  }
  replies_.push_back(command);
  reply_batch_.record_reply(command.get_reply_data().size());
}

void Connection::on_resubmission(Command& command) {
  if (!command.fail_if_invalid(context_.volume)) context_.flow_control.submit(*this, command);
  wake();  // The completion may also have ended a busy period of the volume.
}

std::size_t Connection::receive_slice(std::size_t slice_bytes) {
  is_readable_ = false;
  if (!input_.empty() && input_.data() != input_storage_.data())
    std::memmove(input_storage_.data(), input_.data(), input_.size());
  if (missing_bytes_ >= kLargeRemainderBytes) slice_bytes = std::min(slice_bytes, missing_bytes_);
  const io::TransferResult result = socket_->receive(
      MutableBytes{input_storage_}.subspan(input_.size(), slice_bytes + kHeaderAllowanceBytes));
  input_ = {input_storage_.data(), input_.size() + result.byte_count};
  if (result.is_closed) close();
  return kSystemCallCostBytes + result.byte_count;
}

std::size_t Connection::parse_input(std::size_t slice_bytes) {
  std::size_t cost = 0;
  while (cost < slice_bytes && (input_state_ = parse_next_pdu()) == InputState::kRunnable)
    cost += kPduCostBytes;
  return cost;
}

Connection::InputState Connection::parse_next_pdu() {
  if (!is_open_) return InputState::kBlocked;
  // A host within its queue's depth never waits here.
  if (command_count_ > queue_depth_) {
    context_.flow_control.cancel_reservation(*this);
    return InputState::kBlocked;
  }
  const auto [size_bytes, pdu, error] =
      parse_pdu(input_, format_, queue_id_ == 0 ? kAdminDataBytesMax : kDataBytesMax);
  bool is_consumed = false;
  if (error) {
    terminate(*error);
  } else if (!pdu) {
    missing_bytes_ = size_bytes - input_.size();
    return InputState::kIncomplete;
  } else if (pdu->type == PduType::kCommand) {
    is_consumed = handle_command(pdu->get_header<Submission>(), pdu->data);
    if (is_consumed && ++queue_head_ == queue_depth_) queue_head_ = 0;
  } else if (pdu->type == PduType::kHostData) {
    is_consumed = handle_host_data(pdu->get_header<DataHeader>(), pdu->data);
  } else if (pdu->type == PduType::kHostTermination) {
    close();
  } else {
    terminate(FatalError::kSequenceError);
  }
  if (!is_consumed) return InputState::kBlocked;
  input_ = input_.subspan(size_bytes);
  return InputState::kRunnable;
}

// Changing the interest is a system call, so it is suspended only once unneeded input is pending.
void Connection::update_read_interest() {
  if (input_state_ == InputState::kRunnable) return;
  const bool needs_input = input_state_ == InputState::kIncomplete;
  if (needs_input == has_read_interest_ || (!needs_input && !is_readable_)) return;
  has_read_interest_ = needs_input;
  socket_->set_read_interest(needs_input);
}

bool Connection::handle_command(const Submission& submission, Bytes capsule_data) {
  const auto fail = [&](CommandStatus status) {
    respond(submission.command_id, {status});
    return true;
  };
  const DataDescriptor& descriptor = submission.data;
  if ((submission.flags & kFusedOperation) != 0) return fail(CommandStatus::kInvalidField);
  if (!submission.has_host_data() || descriptor.length_bytes == 0)
    return execute_command(submission, {});
  if (descriptor.type == DescriptorType::kInCapsule) {
    if (descriptor.offset_bytes > capsule_data.size() ||
        descriptor.length_bytes > capsule_data.size() - descriptor.offset_bytes) {
      return fail(CommandStatus::kInvalidDataLength);
    }
    return execute_command(submission,
                           capsule_data.subspan(descriptor.offset_bytes, descriptor.length_bytes));
  }
  if (descriptor.type != DescriptorType::kTransport)
    return fail(CommandStatus::kInvalidDescriptorType);
  if (descriptor.length_bytes > kDataBytesMax) return fail(CommandStatus::kInvalidField);
  if (transfers_.size() == queue_depth_) return terminate(FatalError::kSequenceError);
  transfers_.push_back(submission);
  if (transfers_.size() == 1) request_host_data();
  return true;
}

bool Connection::handle_host_data(const DataHeader& header, Bytes data) {
  if (transfers_.empty() || header.command_id != transfers_.front().command_id ||
      header.length_bytes != data.size()) {
    return terminate(FatalError::kInvalidHeader);
  }
  const std::size_t missing_bytes = transfers_.front().data.length_bytes - transfer_data_.size();
  if (header.offset_bytes != transfer_data_.size() || data.size() > missing_bytes)
    return terminate(FatalError::kDataOutOfRange);
  transfer_data_.insert(transfer_data_.end(), data.begin(), data.end());
  if (data.size() < missing_bytes) return true;
  if (!execute_command(transfers_.front(), transfer_data_)) {
    transfer_data_.resize(header.offset_bytes);
    return false;
  }
  transfer_data_.clear();
  transfers_.pop_front();
  if (!transfers_.empty()) request_host_data();
  return true;
}

bool Connection::execute_command(const Submission& submission, Bytes data) {
  if (queue_id_ == 0) {
    execute_admin_command(submission);
    return true;
  }
  const CommandStatus status = controller_->is_fenced()
                                   ? CommandStatus::kOperationDenied
                                   : validate_io_command(submission, data, context_.volume);
  if (status != CommandStatus::kSuccess || !needs_submission(submission, data)) {
    // The command may have waited for memory while it was valid.
    context_.flow_control.cancel_reservation(*this);
    respond(submission.command_id, {status});
    return true;
  }
  const std::size_t payload_bytes = get_payload_bytes(submission);
  if (!context_.flow_control.try_reserve(*this, payload_bytes)) return false;
  Command& command = create_command(submission.command_id, payload_bytes);
  command.prepare_request(submission, data);
  context_.flow_control.submit(*this, command);
  return true;
}

bool Connection::terminate(FatalError error) {
  if (sent_bytes_ == 0) send_termination(*socket_, error);
  close();
  return false;
}

void Connection::execute_admin_command(const Submission& submission) {
  if (const auto response = controller_->execute_command(submission))
    respond(submission.command_id, *response);
  if (!controller_->is_ready()) context_.close_io_queues(*controller_);
  restart_keep_alive_timer();
}

void Connection::restart_keep_alive_timer() {
  keep_alive_timer_.cancel();
  const Duration timeout = controller_->get_keep_alive_timeout();
  TimerQueue& timers = context_.server.get_timers();
  if (timeout > 0s)
    timers.schedule(keep_alive_timer_, timers.get_time() + timeout + kKeepAliveGranularity);
}

void Connection::request_host_data() {
  const Submission& submission = transfers_.front();
  Command& command = create_command(submission.command_id, 0);
  command.reply.append_pdu(format_, PduType::kReadyToTransfer,
                           DataHeader{.command_id = submission.command_id,
                                      .length_bytes = submission.data.length_bytes});
  on_reply(command);
}

void Connection::respond(std::uint16_t command_id, const AdminResponse& response) {
  Command& command = create_command(command_id, response.data.size());
  std::ranges::copy(response.data, command.get_payload().begin());
  command.completion.result = response.result;
  command.complete(response.status);
}

Command& Connection::create_command(std::uint16_t command_id, std::size_t payload_bytes) {
  ++command_count_;
  reply_batch_.record_command();
  CommandObserver& observer = *this;
  return context_.commands.create(command_id,
                                  context_.server.get_payloads().allocate(payload_bytes), observer);
}

void Connection::destroy_command(Command& command) {
  --command_count_;
  if (command.is_request()) context_.flow_control.release(*this, command.get_payload().size());
  context_.commands.destroy(command);
}

bool Connection::can_send() {
  return is_open_ && is_writable_ && !reply_batch_.is_held() &&
         (!output_.empty() || release_reply());
}

bool Connection::release_reply() {
  if (replies_.empty()) return false;
  Command& command = replies_.front();
  const std::size_t byte_count = command.operation == Operation::kTrim ? 0 : command.length_bytes;
  if (command.is_request() && !context_.reply_gate.try_pass(*this, byte_count)) return false;
  if (command.reply.get_size() == 0) encode_reply(command);
  output_.push_back(take_front(replies_));
  return true;
}

void Connection::encode_reply(Command& command) const {
  Completion& completion = command.completion;
  if (const Bytes data = command.get_reply_data(); !data.empty()) {
    const DataHeader header{.command_id = completion.command_id,
                            .length_bytes = static_cast<std::uint32_t>(data.size())};
    command.reply.append_pdu(format_, PduType::kControllerData, header, data,
                             has_flow_control_ ? kLastData : kLastData | kImpliesSuccess);
    if (!has_flow_control_) return;
  }
  completion.queue_head = has_flow_control_ ? queue_head_ : kNoFlowControlHead;
  completion.queue_id = queue_id_;
  command.reply.append_pdu(format_, PduType::kResponse, completion);
}

std::size_t Connection::send_slice(std::size_t slice_bytes) {
  if (is_writable_ && blocked_time_ != kNever)
    context_.reply_gate.record_blocked_output(std::exchange(blocked_time_, kNever));
  if (!can_send()) return 0;

  boost::container::static_vector<io::Segment, io::Socket::kSegmentCountMax> segments;
  const std::size_t size_bytes_max = slice_bytes + kHeaderAllowanceBytes;
  std::size_t size_bytes = 0;
  std::size_t skipped_bytes = sent_bytes_;
  for (auto command = output_.begin();; ++command) {
    for (const io::Segment& segment : command->reply.get_segments()) {
      const Bytes rest = segment.bytes.subspan(std::min(skipped_bytes, segment.bytes.size()));
      skipped_bytes -= segment.bytes.size() - rest.size();
      const Bytes part = rest.first(std::min(rest.size(), size_bytes_max - size_bytes));
      if (!part.empty()) segments.push_back({part});
      size_bytes += part.size();
    }
    if (size_bytes >= slice_bytes ||
        segments.size() + Message::kSegmentCountMax > io::Socket::kSegmentCountMax ||
        (&*command == &output_.back() && !release_reply())) {
      break;
    }
  }

  const io::TransferResult result = socket_->send_segments({segments.data(), segments.size()});
  is_writable_ = result.byte_count == size_bytes;
  if (!is_writable_) {
    blocked_time_ = context_.server.get_timers().get_time();
    context_.reply_gate.cancel_wait(*this);
  }
  sent_bytes_ += result.byte_count;
  while (!output_.empty() && sent_bytes_ >= output_.front().reply.get_size()) {
    sent_bytes_ -= output_.front().reply.get_size();
    destroy_command(output_.front());
  }
  if (result.is_closed) close();
  return kSystemCallCostBytes + result.byte_count;
}

}  // namespace keel::nvme
