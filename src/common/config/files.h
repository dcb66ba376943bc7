#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

// Small text files. Every function throws Error, naming the path and the cause.
namespace keel::config {

inline constexpr std::size_t kTextFileBytesMax = std::size_t{16} << 20;

// Returns the contents of a file of at most kTextFileBytesMax, without a byte order mark.
std::string read_text_file(const std::filesystem::path& path);

// A token or key is one word of printable ASCII.
bool is_valid_secret(std::string_view secret);

// Returns the file's secret, without surrounding whitespace. Errors never quote the contents.
std::string read_secret_file(const std::filesystem::path& path);

// Replaces the file atomically and durably. Only its owner may read it.
void write_private_file(const std::filesystem::path& path, std::string_view contents);
// The same for contents that `write_parts` passes to its argument. Each part is synced before the
// next, so that a large file does not delay another program's sync behind all its pages.
using PartWriter = std::function<void(std::string_view part)>;
void write_private_file(const std::filesystem::path& path,
                        const std::function<void(const PartWriter&)>& write_parts);

// Appends durably to an existing file. After an error the file may end with a part of `contents`.
void append_to_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace keel::config
