#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "keel/status.h"

namespace keel::controller {

// Differs after one of `paths` has been written, replaced or removed.
std::size_t compute_file_fingerprint(const std::vector<std::filesystem::path>& paths);
// `error` is null after a successful reload.
void log_reload(const std::filesystem::path& path, const Error* error);

// A value that is loaded from files, and again when one of them has changed. Thread-safe.
template <typename T>
class ReloadingFile {
 public:
  // Throws the Error of the first load. After a later failure, the previous value stays in use.
  ReloadingFile(std::vector<std::filesystem::path> paths, std::function<T()> load)
      : paths_(std::move(paths)),
        load_(std::move(load)),
        fingerprint_(compute_file_fingerprint(paths_)),
        value_(std::make_shared<const T>(load_())) {}

  std::shared_ptr<const T> get_value() {
    const std::size_t fingerprint = compute_file_fingerprint(paths_);
    const std::scoped_lock lock(mutex_);
    if (fingerprint == fingerprint_) return value_;
    fingerprint_ = fingerprint;
    try {
      value_ = std::make_shared<const T>(load_());
      log_reload(paths_.front(), nullptr);
    } catch (const Error& error) {
      log_reload(paths_.front(), &error);
    }
    return value_;
  }

 private:
  const std::vector<std::filesystem::path> paths_;
  const std::function<T()> load_;
  std::mutex mutex_;
  std::size_t fingerprint_;
  std::shared_ptr<const T> value_;
};

}  // namespace keel::controller
