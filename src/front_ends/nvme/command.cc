#include "front_ends/nvme/command.h"

#include "common/base/geometry.h"

namespace keel::nvme {
namespace {

// Only for kDatasetManagement.
std::size_t get_range_list_bytes(const Submission& submission) {
  return ((submission.dword10 & 0xff) + 1) * sizeof(SectorRange);
}

// Returns the first range of `ranges` that has sectors, and removes it and those before it.
std::optional<SectorRange> take_range(Bytes& ranges) {
  while (!ranges.empty()) {
    const auto range = load_object<SectorRange>(ranges);
    ranges = ranges.subspan(sizeof(range));
    if (range.sector_count > 0) return range;
  }
  return std::nullopt;
}

bool is_in_volume(std::uint64_t first_sector, std::uint64_t sector_count,
                  const exports::Volume& volume) {
  const std::uint64_t end_sector =
      (volume.is_size_current() ? volume.get_size_bytes() : kVolumeBytesMax) / kSectorBytes;
  return first_sector <= end_sector && sector_count <= end_sector - first_sector;
}

CommandStatus validate_ranges(const Submission& submission, Bytes data,
                              const exports::Volume& volume) {
  if (data.size() < get_range_list_bytes(submission)) return CommandStatus::kInvalidDataLength;
  Bytes ranges = data.first(get_range_list_bytes(submission));
  while (const std::optional<SectorRange> range = take_range(ranges)) {
    if (!is_in_volume(range->first_sector, range->sector_count, volume))
      return CommandStatus::kOutOfRange;
  }
  return CommandStatus::kSuccess;
}

CommandStatus validate_parameters(const Submission& submission, Bytes data,
                                  const exports::Volume& volume) {
  const std::size_t size_bytes = std::size_t{submission.get_sector_count()} * kSectorBytes;
  switch (IoOpcode{submission.opcode}) {
    case IoOpcode::kFlush:
      return CommandStatus::kSuccess;
    case IoOpcode::kDatasetManagement:
      return validate_ranges(submission, data, volume);
    case IoOpcode::kRead:
      if (submission.data.type != DescriptorType::kTransport)
        return CommandStatus::kInvalidDescriptorType;
      [[fallthrough]];
    case IoOpcode::kWrite:
      if (size_bytes > kDataBytesMax) return CommandStatus::kInvalidField;
      if (submission.data.length_bytes != size_bytes) return CommandStatus::kInvalidDataLength;
      [[fallthrough]];
    case IoOpcode::kWriteZeroes:
      return is_in_volume(submission.get_first_sector(), submission.get_sector_count(), volume)
                 ? CommandStatus::kSuccess
                 : CommandStatus::kOutOfRange;
  }
  return CommandStatus::kInvalidOpcode;
}

// Linux reports kOperationDenied and kInternalError as EIO.
CommandStatus translate_status(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return CommandStatus::kSuccess;
    case StatusCode::kFenced:
      return CommandStatus::kOperationDenied;
    case StatusCode::kNoSpace:
      return CommandStatus::kCapacityExceeded;
    case StatusCode::kCorrupt:
      return CommandStatus::kUnrecoveredRead;
    default:
      return CommandStatus::kInternalError;
  }
}

}  // namespace

CommandStatus validate_io_command(const Submission& submission, Bytes data,
                                  const exports::Volume& volume) {
  const IoOpcode opcode{submission.opcode};
  if (const CommandStatus status = validate_parameters(submission, data, volume);
      status != CommandStatus::kSuccess) {
    return status;
  }
  if (submission.namespace_id != kNamespaceId &&
      !(opcode == IoOpcode::kFlush && submission.namespace_id == kAllNamespaces)) {
    return CommandStatus::kInvalidNamespace;
  }
  if (volume.is_read_only() && opcode != IoOpcode::kRead && opcode != IoOpcode::kFlush)
    return CommandStatus::kWriteProtected;
  return volume.is_fenced() ? translate_status(StatusCode::kFenced) : CommandStatus::kSuccess;
}

bool needs_submission(const Submission& submission, Bytes data) {
  if (IoOpcode{submission.opcode} != IoOpcode::kDatasetManagement)
    return IoOpcode{submission.opcode} != IoOpcode::kFlush;
  Bytes ranges = data.first(get_range_list_bytes(submission));
  return (submission.dword11 & kDeallocate) != 0 && take_range(ranges).has_value();
}

std::size_t get_payload_bytes(const Submission& submission) {
  switch (IoOpcode{submission.opcode}) {
    case IoOpcode::kDatasetManagement:
      return get_range_list_bytes(submission);
    case IoOpcode::kWriteZeroes:
      return 0;
    default:
      return submission.data.length_bytes;
  }
}

void Command::prepare_request(const Submission& submission, Bytes host_data) {
  const IoOpcode opcode{submission.opcode};
  const MutableBytes payload = get_payload();
  if (submission.has_host_data()) std::memcpy(payload.data(), host_data.data(), payload.size());
  if (opcode == IoOpcode::kRead || opcode == IoOpcode::kWrite) {
    operation = opcode == IoOpcode::kRead ? Operation::kRead : Operation::kWrite;
    data = payload.data();
  } else {
    operation = Operation::kTrim;
    remaining_ranges_ = payload;
    if (advance_range()) return;
  }
  offset_bytes = submission.get_first_sector() * kSectorBytes;
  length_bytes = std::uint64_t{submission.get_sector_count()} * kSectorBytes;
}

bool Command::fail_if_invalid(const exports::Volume& volume) {
  if (is_in_volume(offset_bytes / kSectorBytes, length_bytes / kSectorBytes, volume)) return false;
  complete(CommandStatus::kOutOfRange);
  return true;
}

void Command::on_completion(Status status) {
  if (status.is_ok() && advance_range()) return observer_.on_resubmission(*this);
  complete(translate_status(status.code));
}

void Command::complete(CommandStatus status) {
  completion.status = Completion::encode_status(status);
  observer_.on_reply(*this);
}

Bytes Command::get_reply_data() const {
  return operation == Operation::kRead && completion.status == 0 ? get_payload() : Bytes{};
}

bool Command::advance_range() {
  const std::optional<SectorRange> range = take_range(remaining_ranges_);
  if (!range) return false;
  offset_bytes = range->first_sector * kSectorBytes;
  length_bytes = std::uint64_t{range->sector_count} * kSectorBytes;
  return true;
}

}  // namespace keel::nvme
