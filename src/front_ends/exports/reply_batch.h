#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "data_plane/qos/core_scheduler.h"

namespace keel::exports {

// Holds back the replies of a connection with a deep queue while the core is busy. Each send wakes
// the client, which takes as long as serving several requests: see journal/nbd-slices.md.
class ReplyBatch {
 public:
  // With fewer incomplete commands, the client must be able to send more.
  static constexpr std::size_t kCommandCountMin = 16;
  // Fits in a Unix socket's default buffer.
  static constexpr std::size_t kPayloadBytesMax = 160 << 10;
  static constexpr Duration kDelayMax = 1ms;

  explicit ReplyBatch(std::function<void()> on_release) : on_release_(std::move(on_release)) {}

  void record_command() { ++command_count_; }
  // The command will be recorded again before its reply.
  void cancel_command() { --command_count_; }

  // Holds replies until the core has no other work, or for about kDelayMax.
  void hold(qos::CoreScheduler& scheduler) {
    scheduler.schedule(release_job_, qos::Priority::kBulk, kDelayMax);
    payload_bytes_ = 0;
  }

  void record_reply(std::size_t payload_bytes) {
    payload_bytes_ += payload_bytes;
    if (--command_count_ < kCommandCountMin || payload_bytes_ >= kPayloadBytesMax || !is_held()) {
      release();
    }
  }

  void release() {
    release_job_.unlink();
    on_release_();
  }

  bool is_held() const { return release_job_.is_linked(); }

 private:
  std::function<void()> on_release_;
  std::size_t command_count_ = 0;  // Started, and without a reply.
  std::size_t payload_bytes_ = 0;
  qos::Job release_job_{[this] {
    release();
    return Duration{};
  }};
};

}  // namespace keel::exports
