#pragma once

#include "tools/dev/layout.h"

// The directories that hold a cluster's stores and sockets. Functions throw Error or
// std::filesystem::filesystem_error, and the services that they concern must be stopped.
namespace keel::dev {

// Creates what `service` needs in order to start, and moves its saved ram stores back to /dev/shm.
void prepare_directories(const Layout& layout, const Service& service);

void delete_stores(const Layout& layout, const Service& node);

// Moves ram stores from /dev/shm to the cluster's directory. An interrupted move loses nothing.
void save_ram_stores(const Layout& layout);

// Deletes what the cluster has outside its directory, including ram stores that were not saved.
void delete_temporary_directories(const Layout& layout);

}  // namespace keel::dev
