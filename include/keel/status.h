#pragma once

#include <chrono>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace keel {

// The values are part of the C API.
enum class StatusCode : std::uint8_t {
  kOk = 0,
  // The request was applied nowhere. Retry after Status::retry_delay.
  kBusy = 1,
  // A parameter is out of range. The request was applied nowhere.
  kInvalidArgument = 2,
  // Another client took the lease. A write that was in flight may or may not have been applied.
  kFenced = 3,
  // A store that holds the range is full. Parts of the write on other stores may have been applied.
  kNoSpace = 4,
  // Every copy of a block fails its checksum. Overwriting the whole block clears the error.
  kCorrupt = 5,
  // The volume is being detached. A write that was in flight may or may not have been applied.
  kDetached = 6,

  // The remaining codes come from control operations only.
  kNotFound = 7,
  // The name exists, or the volume is attached elsewhere.
  kConflict = 8,
  // Admission control refused the volume.
  kInsufficientCapacity = 9,
  kPermissionDenied = 10,
  // A daemon or etcd did not answer. The operation may or may not have been applied.
  kUnavailable = 11,
  kInternal = 12,
};

// Returns the code in snake case, such as "no_space".
std::string_view to_string(StatusCode code);

// The result of an I/O request. It never allocates, because kBusy is frequent under overload.
struct [[nodiscard]] Status {
  StatusCode code = StatusCode::kOk;
  std::chrono::microseconds retry_delay{};  // Set with kBusy only.

  bool is_ok() const { return code == StatusCode::kOk; }
};

// Thrown by control operations. The message names the cause and the remedy.
class Error : public std::runtime_error {
 public:
  Error(StatusCode code, const std::string& message) : std::runtime_error(message), code_(code) {}

  StatusCode get_code() const { return code_; }

 private:
  StatusCode code_;
};

}  // namespace keel
