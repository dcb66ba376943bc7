#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "keel/request.h"
#include "tools/bench/load/counters.h"
#include "tools/bench/load/sliding_window.h"

namespace keel::bench {

// The connections of one worker thread to its volumes, which are indexed from zero. Destroying it
// disconnects them. Only that thread may use it.
class Transport {
 public:
  virtual ~Transport() = default;

  // Returns kOk if request.on_completion will be called.
  virtual Status submit(std::size_t volume_index, Request& request) = 0;

  // Sends requests and runs completions. Waits up to `timeout` if there is no work.
  virtual void poll(Duration timeout) = 0;

  // Replaces the volume's connections, and blocks until the new ones are usable. The volume must
  // have no incomplete request. Throws Error.
  virtual void reconnect(std::size_t volume_index) = 0;

  // While it is false, the volume's replies stay in its sockets.
  virtual void set_receiving(std::size_t volume_index, bool is_receiving) = 0;

  // From now on, records in `window` the blocks that the volume's client sends to shards, if the
  // transport can see them. It counts in halves, because a write is sent twice.
  virtual void count_sent_blocks(std::size_t /*volume_index*/, SlidingWindow& /*window*/) {}

  // Returns zero if the interface does not expose failovers.
  virtual std::uint64_t get_failover_count(std::size_t volume_index) const = 0;
  // Returns the totals since the attach, or none if the interface does not expose them.
  virtual Counters read_counters() const { return {}; }
};

}  // namespace keel::bench
