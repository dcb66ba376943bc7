#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>

#include "keel/status.h"

namespace keel::controller {

// Combines the concurrent calls of many threads. One batch runs at a time, on the thread of its
// first caller, and the calls that arrive meanwhile form the next. A batch never starts before the
// calls that it serves, unless it calls extend_batch, and a single caller is not delayed.
template <typename Input, typename Result>
class Batcher {
 public:
  using BatchFunction = std::function<Result(const Input&)>;
  // Adds `input` to `batch` and returns true, or returns false if it needs a batch of its own.
  using MergeFunction = std::function<bool(Input& batch, Input& input)>;

  Batcher(BatchFunction run_batch, MergeFunction try_merge)
      : run_batch_(std::move(run_batch)), try_merge_(std::move(try_merge)) {}

  // Returns the result of the batch that included `input`, or throws its exception.
  Result submit_input(Input input) {
    Call call{std::move(input)};
    std::unique_lock lock(mutex_);
    calls_.push_back(&call);
    call.wakeup.wait(lock, [&] { return call.result.valid() || calls_.front() == &call; });
    if (!call.result.valid()) {
      std::packaged_task<Result(const Input&)> task{run_batch_};
      batch_size_ = 1;
      lock.unlock();
      extend_batch();
      task(call.input);
      lock.lock();
      finish_batch(task.get_future().share());
    }
    lock.unlock();
    return get_result(call.result);
  }

  // Adds the waiting calls to the input of the running batch. Only `run_batch` may call it.
  void extend_batch() {
    const std::lock_guard lock(mutex_);
    while (batch_size_ < calls_.size() &&
           try_merge_(calls_.front()->input, calls_[batch_size_]->input))
      ++batch_size_;
  }

 private:
  struct Call {
    Input input;
    std::condition_variable wakeup{};
    std::shared_future<Result> result{};
  };

  void finish_batch(const std::shared_future<Result>& result) {
    if (batch_size_ < calls_.size()) calls_[batch_size_]->wakeup.notify_one();
    for (; batch_size_ > 0; --batch_size_) {
      calls_.front()->result = result;
      calls_.front()->wakeup.notify_one();
      calls_.pop_front();
    }
  }

  // Each caller gets an Error of its own, because ThreadSanitizer does not see the reference count
  // of an exception that threads share.
  static Result get_result(const std::shared_future<Result>& result) {
    try {
      return result.get();
    } catch (const Error& error) {
      throw Error(error.get_code(), error.what());
    }
  }

  const BatchFunction run_batch_;
  const MergeFunction try_merge_;
  std::mutex mutex_;
  std::deque<Call*> calls_;  // The first batch_size_ are in the running batch.
  std::size_t batch_size_ = 0;
};

}  // namespace keel::controller
