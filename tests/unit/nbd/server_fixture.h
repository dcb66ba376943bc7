#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "unit/nbd/memory_export.h"

namespace keel::nbd {

inline constexpr std::size_t kMebibyte = 1 << 20;

// Drives a Server over memory sockets, on simulated time.
class ServerFixture : public testing::Test {
 protected:
  static constexpr std::size_t kVolumeBytes = 4 * kMebibyte;
  static constexpr exports::ServerOptions kOptions{.export_connection_count_max = 8,
                                                   .connection_memory_bytes_max = kMebibyte,
                                                   .export_memory_bytes_max = 2 * kMebibyte,
                                                   .preallocated_bytes = 0};

  bool run_iteration() {
    for (MemoryExport& entry : exports_) entry.deliver_readiness();
    bool has_worked = scheduler_.poll(now_);
    for (MemoryExport& entry : exports_) has_worked |= entry.volume.poll(now_);
    return has_worked;
  }

  // Also fails if the server spins while it cannot make progress.
  void run_until_idle() {
    for (int iteration = 0; run_iteration(); ++iteration) ASSERT_LT(iteration, 1'000'000);
    EXPECT_GT(scheduler_.get_next_deadline(), now_);
  }

  void advance_time(Duration duration) {
    now_ += duration;
    run_until_idle();
  }

  // Returns a client in the transmission phase with simple replies, and without output.
  Channel& connect_client(MemoryExport& target, bool is_read_only = false) {
    Channel& channel = (is_read_only ? target.read_only_clients : target.clients).connect();
    write_handshake(channel, /*has_extensions=*/false);
    run_until_idle();
    channel.output.clear();
    channel.call_count = 0;
    return channel;
  }

  TimePoint now_{1s};
  qos::CoreScheduler scheduler_;
  exports::Server server_{scheduler_, kOptions};
  std::list<MemoryExport> exports_;
  MemoryExport& disk_ = exports_.emplace_back(server_, kVolumeBytes);
};

}  // namespace keel::nbd
