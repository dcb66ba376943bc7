#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>

namespace keel::test {

// Runs `check`, which states a promise that an entry of docs/known-issues.md breaks, and skips the
// test if an expectation of `check` fails. Use it where that depends on timing.
inline void allow_known_issue(const std::function<void()>& check) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check();
  }
  if (failures.size() > 0)
    GTEST_SKIP() << "known issue: " << failures.GetTestPartResult(0).message();
}

// Like allow_known_issue, but fails the test if `check` passes, so that a fix removes the mark.
inline void expect_known_issue(const std::function<void()>& check) {
  allow_known_issue(check);
  EXPECT_TRUE(testing::Test::IsSkipped()) << "the known issue no longer shows; remove its mark";
}

}  // namespace keel::test
