#include "front_ends/nvme/initiator.h"

#include <fmt/core.h>

#include <optional>
#include <utility>

#include "common/base/geometry.h"
#include "front_ends/nvme/address.h"

namespace keel::nvme {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::uint32_t kAdminQueueDepth = 32;
constexpr std::uint32_t kEntrySizes = 6U << 16 | 4U << 20;  // CC.IOSQES and CC.IOCQES.

Status translate_status(const Completion& completion) {
  switch (completion.get_status()) {
    case CommandStatus::kSuccess:
      return {};
    case CommandStatus::kOperationDenied:
      return {StatusCode::kFenced};
    case CommandStatus::kCapacityExceeded:
      return {StatusCode::kNoSpace};
    case CommandStatus::kUnrecoveredRead:
      return {StatusCode::kCorrupt};
    case CommandStatus::kOutOfRange:
    case CommandStatus::kWriteProtected:
      return {StatusCode::kInvalidArgument};
    default:
      return {StatusCode::kUnavailable};
  }
}

// A request with several commands, or with a list of ranges.
struct CompoundRequest {
  void complete_command(const Completion& completion) {
    if (status.is_ok()) status = translate_status(completion);
    if (--command_count == 0) request.on_completion(status);
  }

  Request& request;
  std::uint64_t command_count = 1;
  Status status{};
  std::vector<SectorRange> ranges{};
};

}  // namespace

Submission make_admin_command(AdminOpcode opcode, std::uint32_t dword10, std::uint32_t dword11) {
  return {.opcode = static_cast<std::uint8_t>(opcode), .dword10 = dword10, .dword11 = dword11};
}

Submission make_fabrics_command(FabricsType type, std::uint32_t dword10, std::uint32_t dword11,
                                std::uint32_t dword12) {
  Submission submission = make_admin_command(AdminOpcode::kFabrics, dword10, dword11);
  submission.namespace_id = static_cast<std::uint32_t>(type);
  submission.dword12 = dword12;
  return submission;
}

Submission make_io_command(IoOpcode opcode, std::uint64_t first_sector,
                           std::uint32_t sector_count) {
  return {.opcode = static_cast<std::uint8_t>(opcode),
          .namespace_id = kNamespaceId,
          .dword10 = static_cast<std::uint32_t>(first_sector),
          .dword11 = static_cast<std::uint32_t>(first_sector >> 32),
          .dword12 = sector_count - 1};
}

Submission make_deallocation(std::uint32_t range_count) {
  return {.opcode = static_cast<std::uint8_t>(IoOpcode::kDatasetManagement),
          .namespace_id = kNamespaceId,
          .dword10 = range_count - 1,
          .dword11 = kDeallocate};
}

Initiator::Initiator(InitiatorNetwork& network, InitiatorQueue::ReadyList& ready_queues,
                     InitiatorOptions options)
    : network_(network), ready_queues_(ready_queues), options_(std::move(options)) {
  connect_queue();
  execute_setup_command(0,
                        make_fabrics_command(FabricsType::kPropertySet, 0,
                                             static_cast<std::uint32_t>(Property::kConfiguration),
                                             kEnable | kEntrySizes));
  read_limits();
  const std::uint64_t queue_counts =
      execute_setup_command(0, make_admin_command(AdminOpcode::kSetFeatures,
                                                  static_cast<std::uint32_t>(Feature::kQueueCount),
                                                  (options_.io_queue_count - 1) * 0x10001));
  const std::size_t io_queue_count =
      std::min<std::size_t>(options_.io_queue_count, (queue_counts & 0xffff) + 1);
  while (queues_.size() <= io_queue_count) {
    connect_queue();
    queues_.back().set_capsule_data_limit(capsule_data_bytes_max_);
  }
}

Status Initiator::submit(Request& request) {
  if (request.operation == Operation::kBlockStatus || request.length_bytes == 0 ||
      (request.offset_bytes | request.length_bytes) % sector_bytes_ != 0) {
    return {StatusCode::kInvalidArgument};
  }
  InitiatorQueue& queue = queues_[1 + request_count_++ % (queues_.size() - 1)];
  const bool is_trim = request.operation == Operation::kTrim;
  const std::uint64_t part_bytes_max = is_trim ? sector_bytes_ << 31 : data_bytes_max_;
  const std::uint64_t part_count = divide_rounding_up(request.length_bytes, part_bytes_max);
  InitiatorQueue::Callback callback = [&request](const Completion& completion) {
    request.on_completion(translate_status(completion));
  };
  std::shared_ptr<CompoundRequest> compound;
  if (is_trim || part_count > 1) {
    compound = std::make_shared<CompoundRequest>(CompoundRequest{request, part_count});
    if (is_trim) compound->ranges.resize(part_count);
    callback = [compound](const Completion& completion) { compound->complete_command(completion); };
  }
  for (std::uint64_t index = 0; index < part_count; ++index) {
    const std::uint64_t offset_bytes = index * part_bytes_max;
    const std::uint64_t size_bytes = std::min(part_bytes_max, request.length_bytes - offset_bytes);
    const SectorRange range{.sector_count = static_cast<std::uint32_t>(size_bytes / sector_bytes_),
                            .first_sector = (request.offset_bytes + offset_bytes) / sector_bytes_};
    if (is_trim) {
      SectorRange& stored_range = compound->ranges[index] = range;
      queue.submit(make_deallocation(1), std::as_writable_bytes(std::span{&stored_range, 1}),
                   callback);
    } else {
      const IoOpcode opcode =
          request.operation == Operation::kRead ? IoOpcode::kRead : IoOpcode::kWrite;
      queue.submit(make_io_command(opcode, range.first_sector, range.sector_count),
                   {request.data + offset_bytes, size_bytes}, callback);
    }
  }
  return {};
}

Completion Initiator::execute_command(std::uint16_t queue_id, const Submission& submission,
                                      MutableBytes data) {
  InitiatorQueue& queue = queues_.at(queue_id);
  // The callback outlives this call if the network throws.
  const auto result = std::make_shared<std::optional<Completion>>();
  queue.submit(submission, data, [result](const Completion& completion) { *result = completion; });
  for (queue.poll(); !result->has_value(); queue.poll())
    if (!queue.is_linked()) network_.wait_for_sockets();
  return **result;
}

std::uint64_t Initiator::execute_setup_command(std::uint16_t queue_id, const Submission& submission,
                                               MutableBytes data) {
  const Completion completion = execute_command(queue_id, submission, data);
  const CommandStatus status = completion.get_status();
  if (status == CommandStatus::kSuccess) return completion.result;
  throw Error(
      StatusCode::kUnavailable,
      status == CommandStatus::kHostPathError
          ? "the NVMe/TCP connection was refused or closed"
          : fmt::format("the NVMe controller failed opcode={:#x} with status={:#x} and "
                        "result={:#x}",
                        submission.opcode, static_cast<unsigned>(status), completion.result));
}

void Initiator::connect_queue() {
  const std::uint16_t queue_id = queues_.size();
  queues_.emplace_back(network_.connect(), ready_queues_, options_.digests);
  ConnectData data{.host_id = derive_uuid(options_.host_nqn), .controller_id = controller_id_};
  options_.subsystem_nqn.copy(data.subsystem_nqn.data(), data.subsystem_nqn.size() - 1);
  options_.host_nqn.copy(data.host_nqn.data(), data.host_nqn.size() - 1);
  const std::uint32_t depth = queue_id == 0 ? kAdminQueueDepth : kQueueDepthMax;
  const Submission submission =
      make_fabrics_command(FabricsType::kConnect, std::uint32_t{queue_id} << 16,
                           (depth - 1) | (options_.has_flow_control ? 0 : kDisableFlowControl),
                           queue_id == 0 ? options_.keep_alive_timeout_ms : 0);
  const std::uint64_t result =
      execute_setup_command(queue_id, submission, std::as_writable_bytes(std::span{&data, 1}));
  if (queue_id == 0) controller_id_ = result;
}

void Initiator::read_limits() {
  std::array<std::byte, kPageBytes> page{};
  const auto identify = [&](IdentifyType type, std::uint32_t namespace_id) {
    Submission submission =
        make_admin_command(AdminOpcode::kIdentify, static_cast<std::uint32_t>(type));
    submission.namespace_id = namespace_id;
    execute_setup_command(0, submission, page);
  };
  const auto get_byte = [&](std::size_t offset) { return std::to_integer<unsigned>(page[offset]); };
  identify(IdentifyType::kController, 0);
  if (const unsigned exponent = get_byte(77); exponent > 0 && exponent < 16)  // MDTS.
    data_bytes_max_ = std::min<std::uint64_t>(data_bytes_max_, kPageBytes << exponent);
  capsule_data_bytes_max_ =  // IOCCSZ.
      std::size_t{16} * load_object<std::uint32_t>(Bytes{page}.subspan(1792)) - sizeof(Submission);
  identify(IdentifyType::kNamespace, kNamespaceId);
  sector_bytes_ = std::uint64_t{1} << (get_byte(130 + 4 * (get_byte(26) & 0xf)) & 0xf);  // LBADS.
  size_bytes_ = load_object<std::uint64_t>(page) * sector_bytes_;
}

}  // namespace keel::nvme
