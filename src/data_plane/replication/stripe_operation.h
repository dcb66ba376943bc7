#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/intrusive_list.h"
#include "data_plane/replication/block_repair.h"
#include "data_plane/wire/messages.h"
#include "keel/status.h"

namespace keel::replication {

// One read, write, trim or listing of consecutive blocks of a stripe. Its submitter keeps it alive
// until on_completion or Holder::stop, and never has two in flight that overlap, unless both are
// reads or both are writes. Callbacks may submit operations.
class StripeOperation : public ListNode<StripeOperation> {
 public:
  enum class Kind : std::uint8_t {
    kRead,
    kList,
    kWrite,
    kLeaseCheck,  // A read that has its data already, and needs only its confirmation.
  };

  virtual ~StripeOperation() = default;

  // One of these precedes the successful completion of kRead and kList. No block is kCorrupt.
  // The result may be outdated until then, and is delivered again if the operation is resubmitted.
  virtual void on_blocks(std::span<const wire::ReceivedBlock> /*blocks*/) {}
  virtual void on_list(const wire::ReceivedList& /*list*/) {}
  // `code` is kOk, kNoSpace or kCorrupt. `phase` is that in which the shard served the operation.
  virtual void on_completion(StatusCode code, qos::Phase phase) = 0;

  bool is_conforming() const { return priority != qos::Priority::kBulk; }

  wire::ListRequest make_list_request() const {
    return {.after_sequence = write.extent.sequence,
            .first_block = write.extent.first_block,
            .end_block = write.extent.get_end_block()};
  }

  Kind kind = Kind::kRead;
  qos::Priority priority = qos::Priority::kBulk;
  std::uint16_t slack_us = 0;  // See wire::FrameHeader.
  // A read that may overlap queued writes, and precedes them: none starts until it completes.
  bool is_barrier = false;
  bool needs_current_replica = false;  // A listing that uses wire::ListReply::snapshot.
  // The range of any kind of operation, and the data of a write. The holder sets the sequence
  // of a write. A listing leaves out the blocks up to its sequence.
  Write write;
  // For on_completion: when the holder last sent the operation, and its last reply's sender and
  // times.
  TimePoint send_time = kNever;
  MemberId reply_member_id{};
  wire::ShardTimes shard_times{};

  // Called whenever the operation is sent. Only the first call returns wire::kFlagFirstPart and
  // wire::kFlagWholeBlocks.
  virtual wire::Flags take_cap_flags() { return 0; }
  // From this time, the volume's reservation covers the operation, which then passes the network's
  // window.
  virtual TimePoint get_reservation_time() const { return kNever; }
  // Called whenever the operation is sent. Returns whether the reservation covers it.
  virtual bool charge_reservation(TimePoint /*now*/) { return false; }

 private:
  friend class ReadConfirmer;
  friend class ReadPath;

  bool is_reserved_ = false;       // The result of the last charge_reservation.
  std::uint64_t read_number_ = 0;  // See VolumeConfirmations.
  // While an answered read waits for its confirmation: when to ask all members, and its phase.
  TimePoint check_deadline_;
  qos::Phase phase_ = qos::Phase::kWeight;
  SlotSet corrupt_slots_;
  std::array<wire::CorruptionId, kCopyCountMax>
      corruption_ids_{};  // Each replica reported this last.
  std::optional<BlockRepair::RoundNumber> repair_round_;
};

using OperationList = IntrusiveList<StripeOperation, StripeOperation>;

}  // namespace keel::replication
