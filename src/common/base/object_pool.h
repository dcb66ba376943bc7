#pragma once

#include <sanitizer/asan_interface.h>

#include <deque>
#include <optional>
#include <utility>

#include "common/base/prefetch.h"

namespace keel {

// Recycles the storage of one core's short-lived objects. Like BufferPool, it grows to the peak
// demand. Objects that are still alive are destroyed with the pool. Free storage is poisoned, so
// that AddressSanitizer reports a use after destroy().
template <typename T>
class ObjectPool {
 public:
  // Starts to load the storage that the next create() uses.
  void prefetch_next() const {
    if (free_slot_ != nullptr) prefetch_object(*free_slot_);
  }

  template <typename... Arguments>
  T& create(Arguments&&... arguments) {
    Slot& slot = free_slot_ == nullptr ? slots_.emplace_back() : *free_slot_;
    ASAN_UNPOISON_MEMORY_REGION(&slot, sizeof(slot));
    free_slot_ = slot.next_free;
    return slot.emplace(slot, std::forward<Arguments>(arguments)...);
  }

  // `object` must come from create().
  void destroy(T& object) {
    Slot& slot = static_cast<Entry&>(object).slot;
    slot.reset();
    slot.next_free = std::exchange(free_slot_, &slot);
    ASAN_POISON_MEMORY_REGION(&slot, sizeof(slot));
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
    Slot* next_free = nullptr;
  };

  Slot* free_slot_ = nullptr;  // The one that was freed last.
  std::deque<Slot> slots_;
};

}  // namespace keel
