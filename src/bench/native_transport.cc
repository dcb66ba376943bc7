#include "bench/native_transport.h"

#include <fmt/core.h>

namespace keel::bench {

NativeTransport::NativeTransport(Client& client, const IoContextOptions& options,
                                 std::span<const std::string> volume_names)
    : context_(client, options), volumes_(context_.attach_all(volume_names)) {}

NativeTransport::~NativeTransport() {
  try {
    context_.detach_all(volumes_);
  } catch (const Error& error) {
    fmt::print(stderr, "warning: {}\n", error.what());
  }
}

}  // namespace keel::bench
