#pragma once

#include <atomic>
#include <iterator>
#include <mutex>
#include <utility>
#include <vector>

#include "common/base/prefetch.h"

namespace keel::client {

// A FIFO queue from one core to another, which carries items in batches, and with each batch the
// sender's latest `Summary`. The cores exchange whole vectors, and neither waits for the other.
template <typename Item, typename Summary>
class Mailbox {
 public:
  // Only the sender may call these.
  void add_item(Item item) { staged_.push_back(std::move(item)); }
  bool has_staged_items() const { return !staged_.empty(); }
  // Sends the added items, if any, and `summary`. Returns false if the call must be repeated,
  // because the receiver is taking a batch.
  bool try_send_batch(const Summary& summary) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return false;
    move_items(staged_, sent_);
    summary_ = summary;
    has_batch_.store(true, std::memory_order_relaxed);
    return true;
  }

  // Only the receiver may call these.
  bool has_batch() const { return has_batch_.load(std::memory_order_relaxed); }
  // Appends the sent items to the received ones, and sets `summary`. Returns whether it did.
  bool try_receive_batch(Summary& summary) {
    if (!has_batch()) return false;
    received_.erase(received_.begin(), received_.begin() + std::exchange(taken_count_, 0));
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return false;
    move_items(sent_, received_);
    summary = summary_;
    has_batch_.store(false, std::memory_order_relaxed);
    return true;
  }
  std::size_t get_received_count() const { return received_.size() - taken_count_; }
  // Both require more than `index` received items. The result is valid until the next batch.
  const Item& peek_item(std::size_t index = 0) const { return received_[taken_count_ + index]; }
  Item& take_item() { return received_[taken_count_++]; }

  // Either core may call these while the other waits for it. See CoreGroup::call_cores.
  void visit_items(auto&& function) {
    for (std::vector<Item>* items : {&received_, &sent_, &staged_})
      for (Item& item : *items) function(item);
  }
  void reset_summary() { summary_ = {}; }
  void clear() {
    for (std::vector<Item>* items : {&received_, &sent_, &staged_}) items->clear();
    taken_count_ = 0;
  }

 private:
  static void move_items(std::vector<Item>& source, std::vector<Item>& destination) {
    if (destination.empty()) return destination.swap(source);
    destination.insert(destination.end(), std::move_iterator{source.begin()},
                       std::move_iterator{source.end()});
    source.clear();
  }

  alignas(kCacheLineBytes) std::vector<Item> staged_;
  alignas(kCacheLineBytes) std::atomic<bool> has_batch_{false};
  std::mutex mutex_;
  std::vector<Item> sent_;
  Summary summary_{};
  alignas(kCacheLineBytes) std::vector<Item> received_;
  std::size_t taken_count_ = 0;  // Of received_.
};

}  // namespace keel::client
