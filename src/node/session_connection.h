#pragma once

#include <cstdint>

#include "transport/connection.h"

namespace keel::node {

// A connection that carries sessions. It is backlogged, and so served in batches, while they have
// blocks waiting for dispatch, unless one of its volumes stays within its reservation: that
// volume's requests would wait for each batch.
class SessionConnection : public transport::Connection {
 public:
  // A volume counts as within its reservation this long after its last weight-phase dispatch, and
  // keeps its connection out of batching this long after its last request.
  static constexpr Duration kObservationTime = 200ms;

  using Connection::Connection;

  void add_queued_blocks(std::int64_t block_count, TimePoint now) {
    queued_block_count_ += block_count;
    set_backlogged(queued_block_count_ >= kBacklogBlockCount && now >= protection_end_);
  }
  void record_well_behaved_request(TimePoint now) { protection_end_ = now + kObservationTime; }

 private:
  static constexpr std::int64_t kBacklogBlockCount = 8;

  std::int64_t queued_block_count_ = 0;
  TimePoint protection_end_;
};

}  // namespace keel::node
