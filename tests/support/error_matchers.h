#pragma once

#include <gmock/gmock.h>

#include <string>

#include "keel/status.h"

namespace keel::test {

// Matches a function that throws Error with `code` and a message that contains `text`.
inline auto throws_error(StatusCode code, const std::string& text) {
  return testing::Throws<Error>(
      testing::AllOf(testing::Property(&Error::get_code, code),
                     testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace keel::test

#define EXPECT_ERROR(expression, code, text)          \
  EXPECT_THAT([&] { static_cast<void>(expression); }, \
              ::keel::test::throws_error(::keel::StatusCode::code, text))
