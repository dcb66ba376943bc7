#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>

#include "common/base/prefetch.h"
#include "common/reactor/udp_batch.h"

namespace keel::agent {

// The batches of one core, the *owner*, on their way to whichever core sends them. One core sends
// at a time, because a receiver takes packets that are overtaken for lost.
class alignas(kCacheLineBytes) SendQueue {
 public:
  static constexpr std::uint32_t kBatchCountMax = 4;

  std::uint32_t get_sent_count() const { return sent_count_; }
  std::uint32_t get_batch_count() const { return added_count_ - sent_count_; }

  // Only the owner may call it. Exchanges `batch` for an empty one, or returns false if the queue
  // is full. `descriptor` must stay open until the batch has been sent.
  bool try_add_batch(int descriptor, std::unique_ptr<reactor::UdpBatch>& batch) {
    if (get_batch_count() == kBatchCountMax) return false;
    Entry& entry = entries_[added_count_ % kBatchCountMax];
    entry.descriptor = descriptor;
    entry.batch.swap(batch);
    ++added_count_;
    return true;
  }

  // Any core may call it. Sends the oldest batch, unless another core is sending, and returns
  // whether it did.
  bool try_send_batch() {
    if (get_batch_count() == 0 || is_sending_ || is_sending_.exchange(true)) return false;
    const bool has_batch = get_batch_count() > 0;
    if (has_batch) {
      const Entry& entry = entries_[sent_count_ % kBatchCountMax];
      entry.batch->send(entry.descriptor);
      ++sent_count_;
    }
    is_sending_ = false;
    return has_batch;
  }

 private:
  struct Entry {
    int descriptor = -1;
    std::unique_ptr<reactor::UdpBatch> batch = std::make_unique<reactor::UdpBatch>();
  };

  std::atomic<std::uint32_t> added_count_{0};
  std::array<Entry, kBatchCountMax> entries_;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> sent_count_{0};
  std::atomic<bool> is_sending_{false};
};

}  // namespace keel::agent
