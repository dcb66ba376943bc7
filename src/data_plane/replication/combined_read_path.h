#pragma once

#include <map>
#include <optional>
#include <vector>

#include "data_plane/replication/read_path.h"

namespace keel::replication {

// Serves reads and listings while no view can be accepted, because the only reachable replica is
// stale and cannot store its sync. Each goes to that replica and to the witnesses. A current
// witness has every block that was written after its delta_base, and the replica has all others.
//
// A majority thus answers each read after its submission, so it needs no epoch check.
class CombinedReadPath {
 public:
  // It takes operations from the queue of `reads`, and returns those that it does not complete.
  CombinedReadPath(StripeGroup& group, ReadPath& reads) : group_(group), reads_(reads) {}

  // `replica` has refused the sync from a witness. The attempts that have failed are repeated.
  void start(const MemberLink& replica);
  void stop();
  bool is_active() const { return replica_slot_.has_value(); }
  // Stops if one of these members has failed.
  void send_requests();
  // Returns whether `frame` answers a request of this class.
  bool handle_reply(const MemberLink& link, const wire::Frame& frame);
  void handle_reset(const MemberLink& link) {
    if (link.slot == replica_slot_ || group_.get_layout().is_witness(link.slot)) stop();
  }

 private:
  struct Reply {
    wire::FrameHeader header;
    std::vector<std::byte> body;
    std::vector<std::byte> data;

    wire::Frame get_frame() const { return {header, body, data}; }
  };
  struct Attempt {
    StripeOperation* operation = nullptr;
    SlotSet unanswered_slots;
    std::optional<Reply> replica_reply{};
    std::optional<Reply> witness_reply{};  // The one with the highest settled_through.
  };

  // Returns false, and delivers nothing, unless the two replies cover every settled write.
  bool deliver_result(const Attempt& attempt) const;

  // Distinguishes the request_id from those of ReadPath.
  static constexpr std::uint64_t kFirstRequestId = std::uint64_t{1} << 32;

  StripeGroup& group_;
  ReadPath& reads_;
  std::optional<std::uint32_t> replica_slot_;  // Unset while the path is stopped.
  std::map<std::uint64_t, Attempt> attempts_;  // By request_id.
  std::uint64_t next_request_id_ = kFirstRequestId;
  OperationList deferred_;  // These operations wait for the next start or stop.
};

}  // namespace keel::replication
