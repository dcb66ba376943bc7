#pragma once

#include "front_ends/agent/tls/channel.h"

namespace keel::agent::tls {

// Copies between a TCP client and its export, in both directions, until one side ends.
void run_relay(Channel& client, Channel& server);

}  // namespace keel::agent::tls
