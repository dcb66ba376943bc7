#pragma once

#include <filesystem>
#include <string_view>

namespace keel::config {

inline constexpr unsigned kKeyPartCountMax = 16;

// Throws Error with kInvalidArgument if a dotted key of the TOML document `text`, which is the file
// `path`, has more than kKeyPartCountMax parts. toml++ limits the nesting of values, but recurses
// without a limit into the tables of dotted keys.
void check_key_depth(std::string_view text, const std::filesystem::path& path);

}  // namespace keel::config
