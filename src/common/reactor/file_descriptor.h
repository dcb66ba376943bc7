#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <utility>

namespace keel::reactor {

// Owns a file descriptor, or none if it is negative.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) close(descriptor_);
  }

  int get() const { return descriptor_; }
  bool is_valid() const { return descriptor_ >= 0; }
  // Passes the ownership to the caller.
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

// Throws Error with the message "cannot <operation> <object>: <text of error_number>".
[[noreturn]] void throw_system_error(std::string_view operation, std::string_view object,
                                     int error_number = errno);

}  // namespace keel::reactor
