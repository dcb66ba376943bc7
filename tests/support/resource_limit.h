#pragma once

#include <sys/resource.h>

#include "common/base/assert.h"

namespace keel::test {

// Sets the soft limit of a resource of this process until it is destroyed.
class ScopedResourceLimit {
 public:
  ScopedResourceLimit(int resource, rlim_t soft_limit) : resource_(resource) {
    KEEL_ASSERT(getrlimit(resource, &original_) == 0);
    const rlimit limit{soft_limit, original_.rlim_max};
    KEEL_ASSERT(setrlimit(resource, &limit) == 0);
  }
  ~ScopedResourceLimit() { setrlimit(resource_, &original_); }

 private:
  int resource_;
  rlimit original_{};
};

}  // namespace keel::test
