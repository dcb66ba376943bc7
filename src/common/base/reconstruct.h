#pragma once

#include <memory>
#include <utility>

namespace keel {

// Replaces `object` by a new one at the same address, so references to it stay valid. The
// constructor must not throw, and `arguments` must not refer to the old object.
template <typename T, typename... Arguments>
void reconstruct_object(T& object, Arguments&&... arguments) {
  std::destroy_at(&object);
  std::construct_at(&object, std::forward<Arguments>(arguments)...);
}

}  // namespace keel
