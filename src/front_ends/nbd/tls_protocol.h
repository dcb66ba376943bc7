#pragma once

#include "front_ends/nbd/protocol.h"

// The values of NBD that only a server with TLS uses.

namespace keel::nbd {

inline constexpr Option kOptionStartTls{5};
inline constexpr OptionReply kErrorTlsRequired{(1U << 31) + 5};

}  // namespace keel::nbd
