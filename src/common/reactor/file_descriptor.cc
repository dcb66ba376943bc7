#include "common/reactor/file_descriptor.h"

#include <fmt/core.h>

#include <system_error>

#include "keel/status.h"

namespace keel::reactor {

void throw_system_error(std::string_view operation, std::string_view object, int error_number) {
  throw Error(StatusCode::kInternal, fmt::format("cannot {} {}: {}", operation, object,
                                                 std::generic_category().message(error_number)));
}

}  // namespace keel::reactor
