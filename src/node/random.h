#pragma once

#include <openssl/rand.h>

#include "common/base/assert.h"
#include "common/base/bytes.h"

namespace keel::node {

// Returns an unpredictable value that is not all zeros.
template <Packed T>
T generate_random() {
  T value{};
  while (value == T{}) {
    KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
  }
  return value;
}

}  // namespace keel::node
