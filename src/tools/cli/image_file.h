#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "common/reactor/file_descriptor.h"

// Disk image files, which qemu-img reads and writes. Functions throw Error.
namespace keel::cli {

inline constexpr char kRawFormat[] = "raw";
inline constexpr char kQcow2Format[] = "qcow2";

// Afterwards the first SIGINT or SIGTERM makes the copies below throw, so that their callers can
// clean up. The second ends the process.
void defer_stop_signals();

// An untrusted file that refers to no other file.
class ImageFile {
 public:
  // Without `format`, it is qcow2 if it starts like that, and otherwise raw.
  ImageFile(const std::filesystem::path& path, const std::optional<std::string>& format);

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  // Writes only the data that is not zero, so the export must read as zeros. Shows its progress.
  void copy_to_export(const std::string& nbd_uri) const;

 private:
  reactor::FileDescriptor descriptor_;
  std::string specification_;  // Names the file and its format to qemu-img.
  std::uint64_t size_bytes_ = 0;
};

// Returns whether the export reads as zeros.
bool is_export_empty(const std::string& nbd_uri);

// Writes a sparse file that only its owner can read, and shows its progress. The file appears at
// `path` once it is complete and durable, unless `check_source` throws after the copy.
void copy_export_to_file(const std::string& nbd_uri, const std::filesystem::path& path,
                         const std::string& format, const std::function<void()>& check_source);

}  // namespace keel::cli
