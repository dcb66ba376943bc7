#include "front_ends/nvme/handshake.h"

#include <absl/strings/ascii.h>

namespace keel::nvme {
namespace {

constexpr std::uint8_t kDataAlignmentMax = 31;

Handshake::State terminate_connection(io::Socket& socket, FatalError error) {
  send_termination(socket, error);
  return Handshake::State::kFailed;
}

// Returns the result for a refusal.
std::optional<std::uint32_t> find_invalid_parameter(const ConnectRequest& request) {
  if (request.queue_id > kIoQueueCountMax) return kInvalidQueueId;
  if (request.queue_depth < 2 || request.queue_depth > kQueueDepthMax) return kInvalidQueueDepth;
  if (request.queue_id == 0 && request.controller_id != kAnyControllerId)
    return kInvalidControllerId;
  if (request.host_nqn.empty() || !std::ranges::all_of(request.host_nqn, absl::ascii_isprint))
    return kInvalidHost;
  return std::nullopt;
}

}  // namespace

void refuse_connect(io::Socket& socket, const ConnectRequest& request, std::uint32_t result,
                    CommandStatus status) {
  Message message;
  message.append_pdu(request.format, PduType::kResponse,
                     Completion{.result = result,
                                .queue_id = request.queue_id,
                                .command_id = request.command_id,
                                .status = Completion::encode_status(status)});
  socket.send_segments(message.get_segments());
}

Handshake::State Handshake::receive_input(io::Socket& socket) {
  while (true) {
    const auto [size_bytes, pdu, error] = parse_pdu(input_, request_.format, sizeof(ConnectData));
    if (error) return terminate_connection(socket, *error);
    if (!pdu) {
      const std::size_t old_size = input_.size();
      input_.resize(size_bytes);
      const io::TransferResult result = socket.receive(MutableBytes{input_}.subspan(old_size));
      input_.resize(old_size + result.byte_count);
      if (result.byte_count == 0) return result.is_closed ? State::kFailed : State::kIncomplete;
    } else if (pdu->type != (is_initialized_ ? PduType::kCommand : PduType::kInitializeRequest)) {
      return terminate_connection(socket, FatalError::kSequenceError);
    } else if (is_initialized_) {
      return handle_command(socket, pdu->get_header<Submission>(), pdu->data);
    } else if (handle_initialization(socket, pdu->get_header<Initialization>()) == State::kFailed) {
      return State::kFailed;
    }
  }
}

Handshake::State Handshake::handle_initialization(io::Socket& socket,
                                                  const Initialization& initialization) {
  if (initialization.format_version != 0 || initialization.data_alignment > kDataAlignmentMax)
    return terminate_connection(socket, FatalError::kUnsupportedParameter);
  is_initialized_ = true;
  input_.clear();
  request_.format.digests = initialization.digests & (kHasHeaderDigest | kHasDataDigest);
  request_.format.data_alignment_bytes = (initialization.data_alignment + 1) * 4;
  Message message;
  message.append_pdu({}, PduType::kInitializeResponse,
                     Initialization{.digests = request_.format.digests, .limit = kDataBytesMax});
  // The send buffer of a new connection has room for it.
  return socket.send_segments(message.get_segments()).byte_count == message.get_size()
             ? State::kIncomplete
             : State::kFailed;
}

Handshake::State Handshake::handle_command(io::Socket& socket, const Submission& submission,
                                           Bytes data) {
  const auto refuse = [&](CommandStatus status, std::uint32_t result = 0) {
    refuse_connect(socket, request_, result, status);
    return State::kFailed;
  };
  request_.command_id = submission.command_id;
  if (!submission.is_fabrics() || submission.get_fabrics_type() != FabricsType::kConnect)
    return refuse(CommandStatus::kSequenceError);
  if (data.size() != sizeof(ConnectData)) return refuse(CommandStatus::kInvalidDataLength);
  if ((submission.dword10 & 0xffff) != 0) return refuse(CommandStatus::kIncompatibleFormat);
  const auto connect_data = load_object<ConnectData>(data);
  request_.queue_id = submission.dword10 >> 16;
  request_.queue_depth = submission.dword11 + 1;
  request_.controller_id = connect_data.controller_id;
  request_.has_flow_control = (submission.dword11 & kDisableFlowControl) == 0;
  request_.keep_alive_timeout = std::chrono::milliseconds{submission.dword12};
  request_.subsystem_nqn = ConnectData::decode_nqn(connect_data.subsystem_nqn);
  request_.host_nqn = ConnectData::decode_nqn(connect_data.host_nqn);
  if (const auto result = find_invalid_parameter(request_))
    return refuse(CommandStatus::kInvalidConnectParameter, *result);
  return State::kSucceeded;
}

}  // namespace keel::nvme
