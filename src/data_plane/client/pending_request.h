#pragma once

#include <cstdint>
#include <memory>

#include "common/base/intrusive_list.h"
#include "data_plane/client/allocation_map.h"
#include "data_plane/client/volume_accounting.h"
#include "data_plane/qos/arrival_curve.h"

namespace keel::client {

inline std::uint32_t get_transfer_bytes(const Request& request) {
  return has_data(request.operation) ? request.length_bytes : 0;
}

inline bool is_small(const Request& request) {
  return request.length_bytes <=
         (qos::ArrivalCurve::kSmallBlockCountMax - 1) * std::uint64_t{kBlockBytes};
}

// An application request between its submission and its completion.
struct PendingRequest : ListNode<PendingRequest> {
  PendingRequest(Request& submitted, std::uint32_t request_block_count)
      : request(submitted), block_count(request_block_count) {}

  bool is_issued() const { return issued_bytes == request.length_bytes; }
  // Whether the volume's p99 budget applies to it.
  bool is_budgeted() const { return is_conforming && is_small(request); }

  Request& request;
  const std::uint32_t block_count;  // Its 4 KiB equivalents.
  std::uint64_t issued_bytes = 0;   // The prefix that has been split into pieces.
  std::uint32_t piece_count = 0;    // Of those, the incomplete ones.
  StatusCode code = StatusCode::kOk;
  std::uint64_t backlog_block_count = 0;  // Of its volume, once it was accepted.
  std::uint64_t first_block_number = 0;   // Its volume had accepted this many blocks before.
  bool is_conforming = false;
  bool is_marked = false;                             // See RequestPipeline::mark_mutations.
  std::unique_ptr<AllocationMap> allocation_map;      // kBlockStatus only
  const wire::BaseSnapshot* base_snapshot = nullptr;  // See Request::base_snapshot_id.
  RequestTimeline timeline;
};

using RequestList = IntrusiveList<PendingRequest, PendingRequest>;

}  // namespace keel::client
