#include "control_plane/api/volume.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "keel/status.h"

namespace keel::api {
namespace {

bool is_utf8(std::string_view text) {
  try {
    return !nlohmann::json(text).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

bool is_c1_control(unsigned char first_byte, unsigned char second_byte) {
  return first_byte == 0xc2 && second_byte < 0xa0;
}

[[noreturn]] void reject_characters(std::string_view parameter) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{} must be UTF-8 text without control characters", parameter));
}

}  // namespace

void validate_name(std::string_view parameter, std::string_view name) {
  if (name.empty() || name.size() > kNameBytesMax) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("{} has {} bytes; expected 1 to {}",
                                                          parameter, name.size(), kNameBytesMax));
  }
  if (std::any_of(name.begin(), name.end(), absl::ascii_iscntrl) || !is_utf8(name))
    reject_characters(parameter);
}

void validate_new_name(std::string_view parameter, std::string_view name) {
  validate_name(parameter, name);
  if (std::ranges::adjacent_find(name, is_c1_control) != name.end()) reject_characters(parameter);
}

std::string format_volume_name(std::string_view tenant, std::string_view name) {
  return tenant == kDefaultTenant ? fmt::format("\"{}\"", name)
                                  : fmt::format("\"{}\" of tenant \"{}\"", name, tenant);
}

std::string format_volume_id(VolumeId volume_id) {
  return fmt::format("{:016x}", to_integer(volume_id));
}

}  // namespace keel::api
