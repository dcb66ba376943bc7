#include "front_ends/exports/memory_budget.h"

#include <algorithm>

namespace keel::exports {
namespace {

std::size_t get_borrowed_bytes(std::size_t used_bytes) {
  return used_bytes - std::min(used_bytes, MemoryBudget::kPrivateBytes);
}

}  // namespace

MemoryBudget::Share::~Share() {
  unlink();
  set_used_bytes(0);
}

// An export may borrow no more than is still free, so the busy ones converge to equal amounts. One
// that has borrowed nothing goes before them, or a large request would never find room.
bool MemoryBudget::Share::request_memory(std::size_t size_bytes) {
  awaited_bytes_ = get_borrowed_bytes(used_bytes_ + size_bytes);
  const bool is_first = budget_.waiters_.empty() || &budget_.waiters_.front() == this;
  const bool is_granted =
      awaited_bytes_ == 0 || (is_first && budget_.has_free_bytes(awaited_bytes_));
  if (is_granted || get_borrowed_bytes(used_bytes_) > 0) {
    stop_waiting();
  } else {
    link_once(budget_.waiters_, *this);
  }
  return is_granted;
}

void MemoryBudget::Share::stop_waiting() {
  if (!is_linked()) return;
  unlink();
  wake_first_waiter();
}

void MemoryBudget::Share::set_used_bytes(std::size_t used_bytes) {
  budget_.borrowed_bytes_ += get_borrowed_bytes(used_bytes) - get_borrowed_bytes(used_bytes_);
  used_bytes_ = used_bytes;
  wake_first_waiter();
}

void MemoryBudget::Share::wake_first_waiter() {
  if (budget_.waiters_.empty()) return;
  const Share& waiter = budget_.waiters_.front();
  if (budget_.has_free_bytes(waiter.awaited_bytes_)) waiter.wake_();
}

}  // namespace keel::exports
