#pragma once

#include <openssl/rand.h>

#include "base/assert.h"
#include "base/bytes.h"

namespace keel::node_daemon {

// Returns an unpredictable value that is not all zeros.
template <Packed T>
T generate_random() {
  T value{};
  while (value == T{}) {
    KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
  }
  return value;
}

}  // namespace keel::node_daemon
