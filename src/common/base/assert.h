#pragma once

namespace keel {

[[noreturn]] void report_assertion_failure(const char* condition, const char* file, int line);

}  // namespace keel

// Checks an internal invariant, in release builds too. Never use it on network or disk input.
#define KEEL_ASSERT(condition)                          \
  (__builtin_expect(static_cast<bool>(condition), true) \
       ? static_cast<void>(0)                           \
       : ::keel::report_assertion_failure(#condition, __FILE__, __LINE__))
