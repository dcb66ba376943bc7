#include "control_plane/http/message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace keel::http {
namespace {

std::string encode_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    if (absl::ascii_isalnum(byte) || absl::StrContains("-._~", byte)) {
      encoded += byte;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

std::string decode_component(absl::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%' && index + 2 < text.size() && absl::ascii_isxdigit(text[index + 1]) &&
        absl::ascii_isxdigit(text[index + 2])) {
      decoded += absl::HexStringToBytes(text.substr(index + 1, 2));
      index += 2;
    } else {
      decoded += text[index] == '+' ? ' ' : text[index];
    }
  }
  return decoded;
}

}  // namespace

std::string Request::get_header(std::string_view name) const {
  for (const auto& [field_name, value] : headers)
    if (absl::EqualsIgnoreCase(field_name, {name.data(), name.size()})) return value;
  return "";
}

std::string format_target(const Request& request) {
  std::string target = request.path;
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    target += fmt::format("{}{}={}", separator, encode_component(name), encode_component(value));
    separator = '&';
  }
  return target;
}

void parse_target(std::string_view target, Request& request) {
  using Pair = std::pair<absl::string_view, absl::string_view>;
  const Pair parts =
      absl::StrSplit(absl::string_view{target.data(), target.size()}, absl::MaxSplits('?', 1));
  request.path = std::string{parts.first};
  for (const absl::string_view parameter : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    const Pair entry = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    request.query.emplace(decode_component(entry.first), decode_component(entry.second));
  }
}

}  // namespace keel::http
