#include "simulation/cluster/checked_request.h"

#include <array>
#include <cstring>
#include <utility>

#include "data_plane/store/format.h"

namespace keel::simulation {
namespace {

constexpr std::array kOperationNames{"read", "write", "trim", "block status"};

}  // namespace

CheckedRequest::CheckedRequest(Context& context, TrackedVolume& volume, LeaseEpoch lease_epoch,
                               const RequestSpecification& specification, OutcomeHandler on_outcome)
    : context_(context), volume_(volume), on_outcome_(std::move(on_outcome)) {
  const RegisterRange range = specification.range;
  operation = specification.operation;
  offset_bytes = volume.layout.get_offset_bytes(range.first);
  length_bytes = volume.layout.get_end_bytes(range.end - 1) - offset_bytes;
  record_ = is_mutation()
                ? volume.history.start_write(lease_epoch, range, operation == Operation::kTrim)
                : volume.history.start_read(lease_epoch, range);
  if (operation == Operation::kTrim)
    volume.trims.push_back({record_.order, range, context.settled_writes.size()});
  context.trace("{} epoch {}: submit request {}: {} of registers {}..{}, from volume block {}",
                volume.name, to_integer(lease_epoch), record_.order.request_number,
                kOperationNames.at(to_integer(operation)), range.first, range.end - 1,
                offset_bytes / kBlockBytes);
  if (operation != Operation::kRead && operation != Operation::kWrite) return;
  buffer_ = std::make_unique_for_overwrite<std::byte[]>(length_bytes);
  data = buffer_.get();
  if (operation == Operation::kRead) {
    std::memset(data, 0xee, length_bytes);
    return;
  }
  content_id_ = HistoryChecker::get_content_id(record_);
  for (std::uint32_t index = range.first; index < range.end; ++index) {
    volume.layout.encode_content(content_id_, index, offset_bytes, {data, length_bytes});
  }
}

void CheckedRequest::on_completion(Status status) {
  if (status.is_ok() && is_mutation()) {
    volume_.history.acknowledge_write(record_);
    if (volume_.on_acknowledgement) volume_.on_acknowledgement(record_);
  } else if (status.is_ok()) {
    operation == Operation::kRead ? check_read_data() : check_block_status();
  }
  report_outcome(status.code);
}

void CheckedRequest::reject(StatusCode code) {
  abandon();
  report_outcome(code);
}

void CheckedRequest::abandon() {
  if (is_mutation()) volume_.history.reject_write(record_);
}

void CheckedRequest::check_read_data() {
  for (std::uint32_t index = record_.range.first; index < record_.range.end; ++index) {
    const auto content_id =
        volume_.layout.decode_content(index, offset_bytes, {data, length_bytes});
    if (!content_id) {
      return context_.report_violation(
          fmt::format("garbage read: request {} returned bytes that no write put in register {}",
                      record_.order.request_number, index));
    }
    if (index == record_.range.first) content_id_ = *content_id;
    volume_.history.check_read_result(record_, index, *content_id);
  }
}

void CheckedRequest::check_block_status() {
  std::uint64_t extent_end = offset_bytes;
  std::uint32_t index = record_.range.first;
  for (const VolumeExtent& extent : extents) {
    const std::uint64_t extent_start = std::exchange(extent_end, extent_end + extent.length_bytes);
    for (; index < record_.range.end && volume_.layout.get_end_bytes(index) <= extent_end;
         ++index) {
      if (!extent.is_allocated && volume_.layout.get_offset_bytes(index) >= extent_start) {
        volume_.history.check_read_result(record_, index, ContentId::kZeros);
      }
    }
  }
  if (extent_end == offset_bytes || extent_end > offset_bytes + length_bytes) {
    context_.report_violation(
        fmt::format("wrong block status: request {} covers {} bytes; expected 1 to {}",
                    record_.order.request_number, extent_end - offset_bytes, length_bytes));
  }
}

void CheckedRequest::report_outcome(StatusCode code) {
  context_.trace("{} epoch {}: request {} returned {}, content {}", volume_.name,
                 to_integer(record_.order.lease_epoch), record_.order.request_number,
                 to_string(code), to_integer(content_id_));
  const OutcomeHandler on_outcome = std::move(on_outcome_);
  on_outcome({code, content_id_});
}

}  // namespace keel::simulation
