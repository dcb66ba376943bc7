#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace keel::http {

inline constexpr char kJsonContentType[] = "application/json";
// The limit on a message's start line and header fields together.
inline constexpr std::size_t kHeadBytesMax = 32 << 10;

using Query = std::multimap<std::string, std::string>;
using Headers = std::multimap<std::string, std::string>;

struct Request {
  std::string method;
  std::string path;
  Query query;
  Headers headers;
  std::string body;

  // Returns the value of the field `name`, which is case-insensitive, or an empty string.
  std::string get_header(std::string_view name) const;
};

struct Response {
  int status = 200;
  std::string body;
  std::string content_type = kJsonContentType;
  Headers headers;
};

// Returns the path and the percent-encoded query of `request`.
std::string format_target(const Request& request);
// Sets the path and the query of `request`. A "%" without two hexadecimal digits is literal.
void parse_target(std::string_view target, Request& request);

}  // namespace keel::http
