#pragma once

#include <vector>

#include "tools/dev/layout.h"

// Starts and stops the processes of services. Functions throw Error.
namespace keel::dev {

// Starts every service that is stopped, resumes those that are paused, and waits until the cluster
// can serve a volume. If that fails, it kills the processes that it started.
void start_all_services(const Layout& layout);

// Starts `service` unless it runs, and waits until it is ready, as far as the services that it
// depends on are running.
void start_service(const Layout& layout, const Service& service, bool is_first_start = false);

// Sends SIGKILL, and waits for the exit.
void kill_service(const Service& service);

// Lets each process shut down before those that it depends on, and kills any that takes too long.
void stop_all_services(const Layout& layout);

// Runs `keel node format` for a node whose stores have been deleted.
void format_stores(const Layout& layout, const Service& node);

}  // namespace keel::dev
