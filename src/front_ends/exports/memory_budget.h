#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "common/base/intrusive_list.h"

namespace keel::exports {

// Bounds the memory that the requests of one core's exports hold. Each export has a private part,
// which no neighbor can take, and borrows the rest from a shared part. See
// journal/agent-admission.md.
class MemoryBudget {
 public:
  // A burst of 64 requests of 16 KiB.
  static constexpr std::size_t kPrivateBytes = 1 << 20;

  // The memory of one export.
  class Share : public ListNode<> {
   public:
    // `budget` must outlive the share.
    Share(MemoryBudget& budget, std::function<void()> wake)
        : budget_(budget), wake_(std::move(wake)) {}
    Share(const Share&) = delete;
    ~Share();

    std::size_t get_used_bytes() const { return used_bytes_; }

    // Returns whether charge() may follow. If not, ask again after release() or a call of `wake`,
    // or call stop_waiting().
    bool request_memory(std::size_t size_bytes);
    void stop_waiting();
    void charge(std::size_t size_bytes) { set_used_bytes(used_bytes_ + size_bytes); }
    void release(std::size_t size_bytes) { set_used_bytes(used_bytes_ - size_bytes); }

   private:
    void set_used_bytes(std::size_t used_bytes);
    void wake_first_waiter();

    MemoryBudget& budget_;
    std::function<void()> wake_;
    std::size_t used_bytes_ = 0;
    std::size_t awaited_bytes_ = 0;  // Of the shared part.
  };

  // `shared_bytes` must be enough for the largest request.
  explicit MemoryBudget(std::size_t shared_bytes) : shared_bytes_(shared_bytes) {}

 private:
  bool has_free_bytes(std::size_t size_bytes) const {
    return borrowed_bytes_ + size_bytes <= shared_bytes_;
  }

  std::size_t shared_bytes_;
  std::size_t borrowed_bytes_ = 0;
  IntrusiveList<Share> waiters_;  // Each had borrowed nothing when it asked.
};

}  // namespace keel::exports
