#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace keel::controller {

// Passes items to a consumer on a thread of its own. Each call gets all items that have arrived
// since the previous one, in order. The destructor returns once every item is consumed.
template <typename Item>
class BatchQueue {
 public:
  using Consumer = std::function<void(const std::vector<Item>&)>;

  BatchQueue(std::size_t item_count_max, Consumer consume)
      : item_count_max_(item_count_max),
        consume_(std::move(consume)),
        thread_(std::bind_front(&BatchQueue::run_consumer, this)) {}

  // Blocks while item_count_max items wait.
  void push_item(Item item) {
    std::unique_lock lock(mutex_);
    items_changed_.wait(lock, [&] { return items_.size() < item_count_max_; });
    items_.push_back(std::move(item));
    items_changed_.notify_all();
  }

  // Returns once every item is consumed.
  void wait_until_idle() {
    std::unique_lock lock(mutex_);
    items_changed_.wait(lock, [&] { return items_.empty() && !is_consuming_; });
  }

 private:
  void run_consumer(const std::stop_token& stop) {
    while (true) {
      std::unique_lock lock(mutex_);
      is_consuming_ = false;
      items_changed_.notify_all();
      if (!items_changed_.wait(lock, stop, [&] { return !items_.empty(); })) return;
      const std::vector<Item> items = std::exchange(items_, {});
      is_consuming_ = true;
      lock.unlock();
      items_changed_.notify_all();
      consume_(items);
    }
  }

  const std::size_t item_count_max_;
  const Consumer consume_;
  std::mutex mutex_;
  std::condition_variable_any items_changed_;
  std::vector<Item> items_;
  bool is_consuming_ = false;
  std::jthread thread_;
};

}  // namespace keel::controller
