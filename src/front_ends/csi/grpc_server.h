#pragma once

#include <memory>
#include <string>

#include "front_ends/csi/call.h"

namespace keel::csi {

// Serves `methods` on a Unix socket, which replaces any earlier one. The destructor waits for the
// calls in progress.
class GrpcServer {
 public:
  // Throws Error.
  GrpcServer(const std::string& socket_path, const Methods& methods);
  ~GrpcServer();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace keel::csi
