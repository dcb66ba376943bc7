#include "front_ends/nvme/initiator_queue.h"

#include <utility>

namespace keel::nvme {
namespace {

// Commands wait outside the output while it has this much, so that it stays in the cache.
constexpr std::size_t kOutputBytesMax = 256 << 10;

}  // namespace

InitiatorQueue::InitiatorQueue(std::unique_ptr<io::Socket> socket, ReadyList& ready_queues,
                               std::uint8_t digests)
    : socket_(std::move(socket)), ready_queues_(ready_queues) {
  for (std::uint16_t id = entries_.size(); id > 0; --id) free_ids_.push_back(id - 1);
  socket_->set_observer(*this);
  Message message;
  message.append_pdu({}, PduType::kInitializeRequest, Initialization{.digests = digests});
  append_output(message);
  link_once(ready_queues_, *this);
}

void InitiatorQueue::submit(const Submission& submission, MutableBytes data, Callback callback) {
  unsent_entries_.push_back({submission, data, std::move(callback)});
  link_once(ready_queues_, *this);
}

void InitiatorQueue::poll() {
  unlink();
  if (!is_closed() && is_receiving_ && is_readable_) receive_input();
  if (!is_closed()) {
    start_commands();
    send_output();
  }
  if (is_closed()) fail_commands();
}

void InitiatorQueue::set_receiving(bool is_receiving) {
  is_receiving_ = is_receiving;
  if (!is_closed()) socket_->set_read_interest(is_receiving);
  link_once(ready_queues_, *this);
}

void InitiatorQueue::on_readable() {
  is_readable_ = true;
  link_once(ready_queues_, *this);
}

void InitiatorQueue::start_commands() {
  while (host_data_bytes_max_ > 0 && !unsent_entries_.empty() && !free_ids_.empty() &&
         output_.size() < kOutputBytesMax) {
    Entry& entry = entries_[free_ids_.back()] = std::move(unsent_entries_.front());
    Submission& submission = entry.submission;
    submission.command_id = free_ids_.back();
    free_ids_.pop_back();
    unsent_entries_.pop_front();
    const bool is_in_capsule = submission.has_host_data() && !entry.data.empty() &&
                               entry.data.size() <= capsule_data_bytes_max_;
    submission.data = {
        .length_bytes = static_cast<std::uint32_t>(entry.data.size()),
        .type = is_in_capsule ? DescriptorType::kInCapsule : DescriptorType::kTransport};
    Message message;
    message.append_pdu(format_, PduType::kCommand, submission,
                       is_in_capsule ? entry.data : Bytes{});
    append_output(message);
  }
}

void InitiatorQueue::append_output(const Message& message) {
  for (const io::Segment& segment : message.get_segments())
    output_.insert(output_.end(), segment.bytes.begin(), segment.bytes.end());
}

void InitiatorQueue::send_output() {
  if (output_.empty()) return;
  const io::TransferResult result = socket_->send(Bytes{output_}.subspan(sent_bytes_));
  if (result.is_closed) socket_.reset();
  sent_bytes_ += result.byte_count;
  if (sent_bytes_ < output_.size()) return;
  output_.clear();
  sent_bytes_ = 0;
  if (!unsent_entries_.empty() && !free_ids_.empty() && host_data_bytes_max_ > 0)
    link_once(ready_queues_, *this);
}

void InitiatorQueue::receive_input() {
  is_readable_ = false;
  const io::TransferResult result = socket_->receive(MutableBytes{*input_}.subspan(input_bytes_));
  if (result.is_closed) return socket_.reset();
  Bytes input{input_->data(), input_bytes_ + result.byte_count};
  while (true) {
    const auto [size_bytes, pdu, error] = parse_pdu(input, format_, kDataBytesMax);
    if (error || (pdu && !handle_pdu(*pdu))) return socket_.reset();
    if (!pdu) break;
    input = input.subspan(size_bytes);
  }
  input_bytes_ = input.size();
  if (input.data() != input_->data()) std::memmove(input_->data(), input.data(), input.size());
}

bool InitiatorQueue::handle_pdu(const Pdu& pdu) {
  if (pdu.type == PduType::kInitializeResponse) {
    const auto initialization = pdu.get_header<Initialization>();
    format_.digests = initialization.digests;
    host_data_bytes_max_ = initialization.limit;
    return initialization.data_alignment == 0 && host_data_bytes_max_ > 0;
  }
  const auto is_outstanding = [this](std::uint16_t command_id) {
    return command_id < entries_.size() && entries_[command_id].callback != nullptr;
  };
  if (pdu.type == PduType::kResponse) {
    const auto completion = pdu.get_header<Completion>();
    if (!is_outstanding(completion.command_id)) return false;
    complete_command(completion);
    return true;
  }
  if (pdu.type != PduType::kControllerData && pdu.type != PduType::kReadyToTransfer) return false;
  const auto header = pdu.get_header<DataHeader>();
  if (!is_outstanding(header.command_id)) return false;
  const MutableBytes data = entries_[header.command_id].data;
  if (std::uint64_t{header.offset_bytes} + header.length_bytes > data.size()) return false;
  if (pdu.type == PduType::kReadyToTransfer) {
    send_requested_data(header, data.subspan(header.offset_bytes, header.length_bytes));
    return true;
  }
  if (header.length_bytes != pdu.data.size()) return false;
  std::copy_n(pdu.data.data(), pdu.data.size(), data.data() + header.offset_bytes);
  if ((pdu.flags & kImpliesSuccess) != 0) complete_command({.command_id = header.command_id});
  return true;
}

void InitiatorQueue::send_requested_data(DataHeader header, Bytes data) {
  while (!data.empty()) {
    header.length_bytes = std::min(data.size(), host_data_bytes_max_);
    Message message;
    message.append_pdu(format_, PduType::kHostData, header, data.first(header.length_bytes),
                       header.length_bytes == data.size() ? kLastData : 0);
    append_output(message);
    header.offset_bytes += header.length_bytes;
    data = data.subspan(header.length_bytes);
  }
}

void InitiatorQueue::complete_command(const Completion& completion) {
  free_ids_.push_back(completion.command_id);
  std::exchange(entries_[completion.command_id].callback, nullptr)(completion);
}

void InitiatorQueue::fail_commands() {
  Completion completion{.status = Completion::encode_status(CommandStatus::kHostPathError)};
  for (; completion.command_id < entries_.size(); ++completion.command_id)
    if (entries_[completion.command_id].callback != nullptr) complete_command(completion);
  for (const Entry& entry : std::exchange(unsent_entries_, {})) entry.callback(completion);
}

}  // namespace keel::nvme
