#pragma once

#include <string>

#include "common/config/client_config.h"

namespace keel {

// The settings of a Client in one of Keel's own programs.
struct ClientIdentity {
  config::ClientConfig config;
  std::string holder;
};

}  // namespace keel
