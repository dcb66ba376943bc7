#pragma once

#include <cstddef>

#include "front_ends/exports/server.h"

namespace keel::exports {

// Serves one Volume to the clients of one listener, in any protocol.
class VolumeExport : public Task {
 public:
  // Frees the requests that are incomplete, so the volume must have completed or dropped them. Must
  // not run inside Server::poll.
  ~VolumeExport() override = default;

  // Closes the listener and all connections. Incomplete requests get no reply, not even an error,
  // so a client that reconnects sends them again.
  virtual void close() = 0;

  // The volume may have grown, its size may have become current or recorded, or it may have begun
  // to allow stale memory.
  virtual void on_volume_change() {}

  // Includes closed connections whose requests are incomplete.
  virtual std::size_t get_connection_count() const = 0;

  // Whether a migrated guest's requests wait, because its memory can lack the data of reads.
  virtual bool has_stale_memory() const { return false; }
};

}  // namespace keel::exports
