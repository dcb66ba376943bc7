#pragma once

#include "common/reactor/file_descriptor.h"

namespace keel::vhost {

// Throws Error unless `event` is an eventfd.
void check_event(const reactor::FileDescriptor& event);

// Signals an eventfd without waiting. A write would wait if the other process has cleared
// O_NONBLOCK, which they share, and has raised the counter to its maximum.
void signal_event(const reactor::FileDescriptor& event);

}  // namespace keel::vhost
