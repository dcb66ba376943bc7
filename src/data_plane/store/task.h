#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>
#include <vector>

#include "common/base/time.h"

namespace keel::store {

// A coroutine of a store's background work. It starts when it is awaited or given to a TaskRunner.
// An exception ends the whole stack of tasks, and leaves TaskRunner::run_slice.
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct Promise {
    Task get_return_object() { return Task{Handle::from_promise(*this)}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { exception = std::current_exception(); }

    Handle awaited_task;
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  void await_suspend(Handle caller) const { caller.promise().awaited_task = handle_; }
  void await_resume() const {}

 private:
  friend class TaskRunner;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Runs one Task at a time, in slices. A slice is measured in estimated CPU time, because the store
// reads no clock.
class TaskRunner {
 public:
  struct Charge : std::suspend_always {
    bool await_ready() const { return is_within_slice; }
    bool is_within_slice;
  };

  bool is_idle() const { return stack_.empty(); }
  bool is_runnable() const { return is_runnable_ && !is_idle(); }

  // Requires is_idle().
  void start(Task task) {
    stack_.push_back(task.handle_);
    root_.emplace(std::move(task));
    is_runnable_ = true;
  }

  // The slice is `pace` times as long as the shortest.
  void run_slice(unsigned pace) {
    is_runnable_ = false;
    wake_time_ = kNever;
    slice_budget_ = pace * kSliceCost;
    while (!stack_.empty()) {
      const Task::Handle handle = stack_.back();
      handle.resume();
      Task::Promise& promise = handle.promise();
      if (promise.exception) std::rethrow_exception(promise.exception);
      if (handle.done()) {
        stack_.pop_back();
      } else if (promise.awaited_task) {
        stack_.push_back(std::exchange(promise.awaited_task, {}));
      } else {
        return;
      }
    }
  }

  // Awaiting the result suspends the task until wake(). Await it in a loop around a condition.
  std::suspend_always wait() const { return {}; }
  void wake() { is_runnable_ = true; }
  // Like wait(). The runner's owner also calls wake() at `time`.
  std::suspend_always wait_until(TimePoint time) {
    wake_time_ = time;
    return {};
  }
  TimePoint get_wake_time() const { return wake_time_; }

  // Awaiting the result continues in the next slice if `cost` has used up this one.
  Charge charge(Duration cost) {
    slice_budget_ -= cost;
    const bool is_within_slice = slice_budget_ > Duration{};
    if (!is_within_slice) wake();
    return {{}, is_within_slice};
  }

 private:
  static constexpr Duration kSliceCost = 10us;

  std::optional<Task> root_;
  std::vector<Task::Handle> stack_;
  Duration slice_budget_{};
  TimePoint wake_time_ = kNever;
  bool is_runnable_ = false;
};

// The estimated CPU time to copy, scan and checksum one page that is not in a CPU cache.
inline constexpr Duration kPageCost = 3us;
// The same for a lookup that follows a few pointers, such as one in the page cache.
inline constexpr Duration kLookupCost = 400ns;
// The same for one step through an array or a B-tree.
inline constexpr Duration kItemCost = 25ns;

}  // namespace keel::store
