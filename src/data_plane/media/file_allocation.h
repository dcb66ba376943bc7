#pragma once

#include <filesystem>

namespace keel::media {

// A failed write fails a store, so a write within its file must never need space. Allocates the
// holes of a regular file, and disables copy-on-write for an empty one. If that is impossible, it
// throws Error for a file without data, and otherwise logs a warning.
void secure_overwrites(int descriptor, const std::filesystem::path& path);

}  // namespace keel::media
