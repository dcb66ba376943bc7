#include "common/base/assert.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace keel {

void report_assertion_failure(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace keel
