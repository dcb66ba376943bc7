#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

namespace keel {

// Recycles the storage of one core's short-lived objects. Like BufferPool, it grows to the peak
// demand. Objects that are still alive are destroyed with the pool.
template <typename T>
class ObjectPool {
 public:
  template <typename... Arguments>
  T& create(Arguments&&... arguments) {
    if (free_slots_.empty()) free_slots_.push_back(&slots_.emplace_back());
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    return slot.emplace(slot, std::forward<Arguments>(arguments)...);
  }

  // `object` must come from create().
  void destroy(T& object) {
    Slot& slot = static_cast<Entry&>(object).slot;
    slot.reset();
    free_slots_.push_back(&slot);
  }

 private:
  struct Entry;
  using Slot = std::optional<Entry>;
  struct Entry final : T {
    template <typename... Arguments>
    explicit Entry(Slot& owner, Arguments&&... arguments)
        : T(std::forward<Arguments>(arguments)...), slot(owner) {}
    Slot& slot;
  };

  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
};

}  // namespace keel
