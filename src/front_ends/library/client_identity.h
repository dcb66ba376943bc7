#pragma once

#include <string>

#include "common/config/client_config.h"

namespace keel {

// The settings of a Client in one of Keel's own programs.
struct ClientIdentity {
  config::ClientConfig config;
  std::string holder;
  std::uint32_t helper_count = 0;  // Further threads of each IoContext, for its busy volumes.
};

}  // namespace keel
