#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/io/poller.h"
#include "simulation/world/random.h"

namespace keel::simulation {

class EventLoop;

// A process's view of virtual time: offset + time * (1 + drift_ppm / 1e6).
struct ProcessClock {
  Duration offset{};
  std::int64_t drift_ppm = 0;
};

// One simulated core. It runs an iteration only when one of its Pollers has reached its deadline,
// whatever poll() returned before, so a missed wake-up shows as a hang. An iteration takes a few
// microseconds. Never destroy a process from inside an iteration.
class Process {
 public:
  using Poster = std::function<void(std::function<void()> task)>;

  explicit Process(EventLoop& loop, const ProcessClock& clock = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  // `poller` must be valid whenever the loop runs.
  void add_poller(io::Poller& poller) { pollers_.push_back(&poller); }
  void remove_poller(io::Poller& poller) { std::erase(pollers_, &poller); }

  // Runs `task` at the start of the next iteration, unless the process is destroyed first.
  void post(std::function<void()> task) { tasks_->push_back(std::move(task)); }
  void post_after(Duration delay, std::function<void()> task);
  // Returns a function that posts, and that does nothing once the process is destroyed.
  Poster get_poster() const;

  // The clock of a paused process keeps running.
  void set_paused(bool is_paused);
  // Pauses the process as a hypervisor does: its clock stands still until set_paused(false).
  void pause_with_clock();
  bool is_paused() const { return is_paused_; }

  TimePoint get_local_time() const;
  std::uint64_t get_iteration_count() const { return iteration_count_; }

 private:
  friend class EventLoop;

  using TaskList = std::vector<std::function<void()>>;

  TimePoint compute_wake_time() const;
  void run_iteration();

  EventLoop& loop_;
  ProcessClock clock_;
  std::vector<io::Poller*> pollers_;
  std::shared_ptr<TaskList> tasks_ = std::make_shared<TaskList>();
  bool is_paused_ = false;
  std::optional<TimePoint> stopped_local_time_;
  TimePoint busy_until_;
  std::uint64_t iteration_count_ = 0;
};

// Virtual time. Each step runs the earliest scheduled callback or process iteration.
class EventLoop {
 public:
  static constexpr TimePoint kStartTime{1h};

  explicit EventLoop(std::uint64_t seed) : random_(seed) {}

  TimePoint get_time() const { return now_; }
  Duration get_elapsed_time() const { return now_ - kStartTime; }
  std::uint64_t get_step_count() const { return step_count_; }

  // Callbacks that are due at the same time run in the order of these calls.
  void schedule(Duration delay, std::function<void()> callback);

  // Returns false if there is no step up to `deadline`, which the time then advances to unless it
  // is kNever.
  bool run_step(TimePoint deadline = kNever);
  // Returns whether `condition` became true within `timeout`. It is evaluated after every step.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);

 private:
  friend class Process;

  struct Event {
    TimePoint time;
    std::uint64_t number = 0;
    std::function<void()> callback;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : number > other.number;
    }
  };

  Random random_;
  TimePoint now_ = kStartTime;
  std::uint64_t step_count_ = 0;
  std::uint64_t event_count_ = 0;
  std::vector<Event> events_;  // A min-heap.
  std::vector<Process*> processes_;
};

}  // namespace keel::simulation
