#pragma once

#include <filesystem>
#include <string>

#include "base/ids.h"

namespace keel::agent {

// The file name derives from the identifier, not from the volume's name: it has a fixed length, and
// a client that reconnects never reaches a new volume that reuses the name.
std::filesystem::path get_socket_path(const std::filesystem::path& socket_directory,
                                      VolumeId volume_id);

// Returns the NBD URI of the default export on `socket_path`.
std::string format_uri(const std::filesystem::path& socket_path);

}  // namespace keel::agent
