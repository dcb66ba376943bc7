#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>

namespace keel::test {

// Runs `check`, which states a promise that one of the README's known issues breaks. The test is
// skipped if an expectation of `check` fails, and fails otherwise, so that a fix removes the mark.
inline void expect_known_issue(const std::function<void()>& check) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check();
  }
  ASSERT_GT(failures.size(), 0) << "the known issue no longer shows; remove expect_known_issue";
  GTEST_SKIP() << "known issue: " << failures.GetTestPartResult(0).message();
}

}  // namespace keel::test
