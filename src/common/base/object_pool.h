#pragma once

#include <sanitizer/asan_interface.h>

#include <deque>
#include <optional>
#include <utility>
#include <vector>

namespace keel {

// Recycles the storage of one core's short-lived objects. Like BufferPool, it grows to the peak
// demand. Objects that are still alive are destroyed with the pool. Free storage is poisoned, so
// that AddressSanitizer reports a use after destroy().
template <typename T>
class ObjectPool {
 public:
  template <typename... Arguments>
  T& create(Arguments&&... arguments) {
    if (free_slots_.empty()) free_slots_.push_back(&slots_.emplace_back());
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    ASAN_UNPOISON_MEMORY_REGION(&slot, sizeof(slot));
    return slot.emplace(slot, std::forward<Arguments>(arguments)...);
  }

  // `object` must come from create().
  void destroy(T& object) {
    Slot& slot = static_cast<Entry&>(object).slot;
    slot.reset();
    ASAN_POISON_MEMORY_REGION(&slot, sizeof(slot));
    free_slots_.push_back(&slot);
  }

 private:
  struct Slot;
  struct Entry final : T {
    template <typename... Arguments>
    explicit Entry(Slot& owner, Arguments&&... arguments)
        : T(std::forward<Arguments>(arguments)...), slot(owner) {}
    Slot& slot;
  };
  struct Slot : std::optional<Entry> {
    ~Slot() { ASAN_UNPOISON_MEMORY_REGION(this, sizeof(*this)); }
  };

  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
};

}  // namespace keel
