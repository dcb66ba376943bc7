#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>
#include <string>
#include <string_view>

// Unary calls, without gRPC's headers, which are slow to compile.
namespace keel::csi {

// gRPC's status codes.
enum class CallCode : std::uint8_t {
  kOk = 0,
  kInvalidArgument = 3,
  kNotFound = 5,
  kAlreadyExists = 6,
  kPermissionDenied = 7,
  kResourceExhausted = 8,
  kFailedPrecondition = 9,
  kAborted = 10,
  kOutOfRange = 11,
  kUnimplemented = 12,
  kInternal = 13,
  kUnavailable = 14,
};

class CallError : public std::runtime_error {
 public:
  CallError(CallCode code, const std::string& message) : std::runtime_error(message), code_(code) {}

  CallCode get_code() const { return code_; }

 private:
  CallCode code_;
};

// Translates an Error too.
CallCode get_call_code(const std::exception& exception);

// After any other code the operation may still take effect, so Kubernetes always repeats the call.
inline bool is_final(CallCode code) {
  return code != CallCode::kAborted && code != CallCode::kUnavailable;
}

// Returns `value`, and throws kInvalidArgument if it is empty.
const std::string& require_field(std::string_view field_name, const std::string& value);

struct CallResult {
  CallCode code = CallCode::kOk;
  std::string text;  // The encoded response, or the message of an error.
};

// The methods of a plugin. Any number of threads may call them at once.
class Methods {
 public:
  // `name` is such as "Node/NodeGetInfo". `handle_request` may throw CallError or Error.
  template <typename Request, typename Handler>
  void add_method(const std::string& name, Handler handle_request) {
    handlers_["/csi.v1." + name] = [handle_request](const std::string& bytes) {
      Request request;
      if (!request.ParseFromString(bytes))
        throw CallError(CallCode::kInvalidArgument, "the request is malformed");
      return handle_request(request).SerializeAsString();
    };
  }

  // The same for a method that changes the object which `get_key` names. It fails with kAborted
  // while another such call has that key, as after a caller's timeout.
  template <typename Request, typename KeyGetter, typename Handler>
  void add_exclusive_method(const std::string& name, KeyGetter get_key, Handler handle_request) {
    add_method<Request>(name, [this, get_key, handle_request](const Request& request) {
      const KeyLock lock{*this, get_key(request)};
      return handle_request(request);
    });
  }

  // The same with the key volume_id, which the request must have.
  template <typename Request, typename Handler>
  void add_volume_method(const std::string& name, Handler handle_request) {
    add_exclusive_method<Request>(
        name,
        [](const Request& request) { return require_field("volume_id", request.volume_id()); },
        handle_request);
  }

  CallResult call_method(const std::string& path, const std::string& request_bytes) const;

 private:
  class KeyLock {
   public:
    KeyLock(Methods& methods, std::string key);
    KeyLock(const KeyLock&) = delete;
    ~KeyLock();

   private:
    Methods& methods_;
    const std::string key_;
  };

  std::map<std::string, std::function<std::string(const std::string&)>> handlers_;
  std::mutex mutex_;
  std::set<std::string> locked_keys_;
};

}  // namespace keel::csi
