#pragma once

#include <csignal>

// SIGINT and SIGTERM.
namespace keel::reactor {

// Threads inherit the signal mask, so this must precede a daemon's construction.
sigset_t block_stop_signals();
void wait_for_stop_signal(const sigset_t& signals);

}  // namespace keel::reactor
