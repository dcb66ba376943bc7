#include "control_plane/api/json_codec.h"

#include <absl/strings/ascii.h>

#include "keel/status.h"

namespace keel::api {

void JsonPath::reject_value(std::string_view expectation) const {
  std::string text;
  for (const JsonPath* path = this; path->parent != nullptr; path = path->parent)
    text = fmt::format("{}{}{}", path->key == "[]" ? "" : ".", path->key, text);
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("invalid JSON value at ${}: expected {}", text, expectation));
}

JsonArena::Value parse_json(std::string_view text) {
  try {
    return JsonArena::Value::parse(text);
  } catch (const Json::exception& error) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("malformed JSON: {:.200}", error.what()));
  }
}

std::string read_hexadecimal(std::string_view text, const JsonPath& path, std::size_t byte_count) {
  if (text.size() != 2 * byte_count || !std::all_of(text.begin(), text.end(), absl::ascii_isxdigit))
    path.reject_value(fmt::format("{} hexadecimal digits", 2 * byte_count));
  return absl::HexStringToBytes({text.data(), text.size()});
}

std::uint64_t read_identifier(std::string_view text, const JsonPath& path) {
  std::uint64_t identifier = 0;
  for (const unsigned char byte : read_hexadecimal(text, path, sizeof(identifier)))
    identifier = identifier << 8 | byte;
  return identifier;
}

Endpoint read_endpoint(std::string_view text, const JsonPath& path) {
  try {
    return text.empty() ? Endpoint{} : parse_endpoint(text);
  } catch (const Error&) {
    path.reject_value("a numeric address and a port, such as 192.0.2.1:7000");
  }
}

}  // namespace keel::api
