#include "front_ends/csi/call.h"

#include <fmt/core.h>

#include "common/logging/log.h"
#include "keel/status.h"

namespace keel::csi {

CallCode get_call_code(const std::exception& exception) {
  if (const auto* error = dynamic_cast<const CallError*>(&exception)) return error->get_code();
  const auto* error = dynamic_cast<const Error*>(&exception);
  switch (error != nullptr ? error->get_code() : StatusCode::kInternal) {
    case StatusCode::kInvalidArgument:
      return CallCode::kInvalidArgument;
    case StatusCode::kNotFound:
      return CallCode::kNotFound;
    case StatusCode::kConflict:
      return CallCode::kFailedPrecondition;
    case StatusCode::kInsufficientCapacity:
      return CallCode::kResourceExhausted;
    case StatusCode::kPermissionDenied:
      return CallCode::kPermissionDenied;
    case StatusCode::kBusy:
    case StatusCode::kUnavailable:
      return CallCode::kUnavailable;
    default:
      return CallCode::kInternal;
  }
}

const std::string& require_field(std::string_view field_name, const std::string& value) {
  if (!value.empty()) return value;
  throw CallError(CallCode::kInvalidArgument, fmt::format("{} is missing", field_name));
}

CallResult Methods::call_method(const std::string& path, const std::string& request_bytes) const
    try {
  const auto handler = handlers_.find(path);
  if (handler == handlers_.end())
    throw CallError(CallCode::kUnimplemented, fmt::format("this plugin has no {:.200}", path));
  return {CallCode::kOk, handler->second(request_bytes)};
} catch (const std::exception& exception) {
  logging::log_warning("a call failed", {{"method", path}, {"error", exception.what()}});
  return {get_call_code(exception), exception.what()};
}

Methods::KeyLock::KeyLock(Methods& methods, std::string key)
    : methods_(methods), key_(std::move(key)) {
  const std::lock_guard lock{methods_.mutex_};
  if (methods_.locked_keys_.insert(key_).second) return;
  throw CallError(CallCode::kAborted,
                  fmt::format("another operation on \"{:.200}\" is in progress", key_));
}

Methods::KeyLock::~KeyLock() {
  const std::lock_guard lock{methods_.mutex_};
  methods_.locked_keys_.erase(key_);
}

}  // namespace keel::csi
