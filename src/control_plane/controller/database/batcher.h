#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>

#include "keel/status.h"

namespace keel::controller {

// Combines the concurrent calls of many threads. One batch runs at a time, on the thread of one of
// its callers, and the calls that arrive meanwhile form the next. A batch never starts before the
// calls that it serves, and a single caller is not delayed.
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
    std::unique_lock lock(mutex_);
    if (!waiting_batches_.empty() && try_merge_(waiting_batches_.back()->input, input)) {
      const std::shared_future<Result> result = waiting_batches_.back()->result;
      lock.unlock();
      return get_result(result);
    }

    Batch batch{std::move(input), std::packaged_task<Result(const Input&)>{run_batch_}};
    waiting_batches_.push_back(&batch);
    batch_ended_.wait(lock, [&] { return !is_running_ && waiting_batches_.front() == &batch; });
    waiting_batches_.pop_front();
    is_running_ = true;
    lock.unlock();
    batch.task(batch.input);
    lock.lock();
    is_running_ = false;
    batch_ended_.notify_all();
    return get_result(batch.result);
  }

 private:
  struct Batch {
    Input input;
    std::packaged_task<Result(const Input&)> task;
    std::shared_future<Result> result = task.get_future().share();
  };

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
  std::condition_variable batch_ended_;
  std::deque<Batch*> waiting_batches_;
  bool is_running_ = false;
};

}  // namespace keel::controller
