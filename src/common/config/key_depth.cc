#include "common/config/key_depth.h"

#include <fmt/core.h>

#include <algorithm>

#include "keel/status.h"

namespace keel::config {
namespace {

// Returns the index after the string whose first quote is at `index`.
std::size_t skip_string(std::string_view text, std::size_t index) {
  const char quote = text[index];
  const bool is_multiline = text.substr(index, 3) == std::string(3, quote);
  const std::string_view delimiter = text.substr(index, is_multiline ? 3 : 1);
  index += delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter))
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  // The contents of a multi-line string may end in quotes.
  return is_multiline ? text.find_first_not_of(quote, index) : index + 1;
}

}  // namespace

// Outside strings and comments, only a key has more than one dot between two separators.
void check_key_depth(std::string_view text, const std::filesystem::path& path) {
  unsigned part_count = 1;
  for (std::size_t index = 0; (index = text.find_first_of("\"'#.=,\n", index)) != text.npos;) {
    if (text[index] == '"' || text[index] == '\'') {
      index = skip_string(text, index);
    } else if (text[index] == '#') {
      index = text.find('\n', index);
    } else if (text[index++] != '.') {
      part_count = 1;
    } else if (++part_count > kKeyPartCountMax) {
      throw Error(
          StatusCode::kInvalidArgument,
          fmt::format("{}:{}: a dotted key exceeds the limit of {} parts", path.string(),
                      std::ranges::count(text.substr(0, index), '\n') + 1, kKeyPartCountMax));
    }
  }
}

}  // namespace keel::config
