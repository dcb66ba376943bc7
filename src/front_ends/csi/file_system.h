#pragma once

#include <filesystem>
#include <string>

// ext4 and XFS. Functions throw CallError or Error.
namespace keel::csi {

void validate_file_system_type(const std::string& type);

// Returns whether `device` is blank, or has the remains of an interrupted format_device. Throws
// kFailedPrecondition if it has any other contents than a file system of `type`.
bool needs_format(const std::filesystem::path& device, const std::string& type);
void format_device(const std::filesystem::path& device, const std::string& type);

// Returns the options that each mount needs.
std::string get_mount_options(const std::string& type);

// Makes a mounted file system fill its device.
void grow_file_system(const std::filesystem::path& device, const std::filesystem::path& mount_point,
                      const std::string& type);

}  // namespace keel::csi
