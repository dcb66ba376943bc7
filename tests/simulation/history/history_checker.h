#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "simulation/history/register_layout.h"

namespace keel::simulation {

// A request's position in the only linearization that the API allows: holders take effect in the
// order of their leases, and a holder's overlapping requests in the order of their submission.
struct RequestOrder {
  LeaseEpoch lease_epoch{};
  std::uint64_t request_number = 0;

  auto operator<=>(const RequestOrder&) const = default;
};

// By register. One that no disk could read has no value.
using SnapshotContents = std::vector<std::optional<ContentId>>;

// Checks online that each register of a volume is linearizable, that writes are atomic for each
// block, and that fenced holders have no effect. Because the order of writes is known, it needs no
// search: it only tracks which writes must have taken effect, and which never may.
class HistoryChecker {
 public:
  using ViolationHandler = std::function<void(const std::string& description)>;

  struct Operation {
    RequestOrder order;
    RegisterRange range;
    std::vector<RequestOrder> lower_bounds;  // For each register, its latest write at submission.
    bool is_trim = false;
  };

  // The times of checkers with one clock are comparable.
  using Clock = std::shared_ptr<std::uint64_t>;

  HistoryChecker(std::uint32_t register_count, ViolationHandler on_violation,
                 Clock clock = std::make_shared<std::uint64_t>());

  // Writes that lower epochs submit from now on must have no effect.
  void record_takeover(LeaseEpoch lease_epoch);
  // The same for all epochs, because the volume that replaces this one would lack such writes.
  void record_rollback() { record_takeover(kLeaseEpochMax); }
  LeaseEpoch get_serving_epoch() const { return serving_epoch_; }

  // The data of a write that is not a trim is get_content_id(write). A write that is never
  // acknowledged may or may not take effect.
  Operation start_write(LeaseEpoch lease_epoch, RegisterRange range, bool is_trim);
  static ContentId get_content_id(const Operation& write) {
    return ContentId{write.order.request_number};
  }
  void acknowledge_write(const Operation& write);
  void reject_write(const Operation& write);

  Operation start_read(LeaseEpoch lease_epoch, RegisterRange range);
  void check_read_result(const Operation& read, std::uint32_t register_index, ContentId content_id);

  // Returns whether `content_id` is the register's content after `write` or after a later write.
  bool is_at_least(const Operation& write, std::uint32_t register_index,
                   ContentId content_id) const;

  // Counts the submissions and acknowledgements of writes, and the reads that reveal one.
  std::uint64_t get_time() const { return *clock_; }
  // Checks that a power loss between the two times could have left `contents`, and returns the
  // first such time. A violation names `subject`.
  std::uint64_t check_snapshot(const SnapshotContents& contents, std::uint64_t start_time,
                               std::uint64_t end_time, std::string_view subject = "snapshot") const;
  // For a clone, before any request. No volume of its family may reach `request_count`.
  void start_from(const SnapshotContents& contents, std::uint64_t request_count);

 private:
  struct Version {
    RequestOrder order;
    ContentId content_id{};
    bool has_taken_effect = false;
    const char* exclusion_reason = nullptr;  // Set if it must never take effect.
    std::uint64_t submission_time = 0;
    std::uint64_t acknowledgement_time = UINT64_MAX;  // Or that of the first read that returned it.
  };

  struct Register {
    std::vector<Version> versions{Version{.has_taken_effect = true}};  // In ascending order.
    RequestOrder latest_effective_order;

    std::vector<Version>::iterator find_first_from(RequestOrder order);
  };

  // Returns the first time from `time` on at which a power loss could have left `content_id`.
  std::uint64_t find_crash_time(const Register& state, ContentId content_id,
                                std::uint64_t time) const;
  void record_effect(std::uint32_t register_index, RequestOrder order);
  void exclude_skipped_writes(const Operation& read, std::uint32_t register_index,
                              RequestOrder seen);

  std::vector<Register> registers_;
  ViolationHandler on_violation_;
  LeaseEpoch serving_epoch_{};
  std::uint64_t request_count_ = 0;
  Clock clock_;
  std::map<LeaseEpoch, std::uint64_t> first_write_times_;
};

}  // namespace keel::simulation
