#include "simulation/world/event_loop.h"

#include <algorithm>
#include <utility>

namespace keel::simulation {
namespace {

constexpr std::int64_t kMillion = 1'000'000;
constexpr Duration kIterationTimeMin = 1us;
constexpr Duration kIterationTimeMax = 10us;

}  // namespace

Process::Process(EventLoop& loop, const ProcessClock& clock) : loop_(loop), clock_(clock) {
  loop_.processes_.push_back(this);
}

Process::~Process() { std::erase(loop_.processes_, this); }

void Process::post_after(Duration delay, std::function<void()> task) {
  loop_.schedule(delay, [poster = get_poster(), task = std::move(task)] { poster(task); });
}

Process::Poster Process::get_poster() const {
  return [weak_tasks = std::weak_ptr{tasks_}](std::function<void()> task) {
    if (const auto tasks = weak_tasks.lock()) tasks->push_back(std::move(task));
  };
}

void Process::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  if (const auto stopped_time = std::exchange(stopped_local_time_, std::nullopt))
    clock_.offset -= get_local_time() - *stopped_time;
}

void Process::pause_with_clock() {
  is_paused_ = true;
  stopped_local_time_ = get_local_time();
}

TimePoint Process::get_local_time() const {
  if (stopped_local_time_) return *stopped_local_time_;
  return loop_.get_time() + clock_.offset + loop_.get_elapsed_time() * clock_.drift_ppm / kMillion;
}

TimePoint Process::compute_wake_time() const {
  if (is_paused_) return kNever;
  TimePoint deadline = tasks_->empty() ? kNever : kImmediately;
  for (const io::Poller* poller : pollers_) {
    deadline = std::min(deadline, poller->get_next_deadline());
  }
  if (deadline == kNever) return kNever;
  Duration delay = std::max(deadline - get_local_time(), Duration{});
  // Rounding may wake the process a little late, but never before its deadline.
  if (clock_.drift_ppm != 0 && delay > Duration{}) {
    delay += 2ns - delay * clock_.drift_ppm / (kMillion + clock_.drift_ppm);
  }
  return std::max(loop_.get_time() + delay, busy_until_);
}

void Process::run_iteration() {
  ++iteration_count_;
  for (const auto& task : std::exchange(*tasks_, {})) task();
  const TimePoint now = get_local_time();
  for (io::Poller* poller : pollers_) poller->poll(now);
  busy_until_ = loop_.now_ + loop_.random_.draw_duration(kIterationTimeMin, kIterationTimeMax);
}

void EventLoop::schedule(Duration delay, std::function<void()> callback) {
  events_.push_back({now_ + delay, event_count_++, std::move(callback)});
  std::ranges::push_heap(events_, std::greater<>{});
}

bool EventLoop::run_step(TimePoint deadline) {
  TimePoint step_time = events_.empty() ? kNever : events_.front().time;
  Process* next_process = nullptr;
  for (Process* process : processes_) {
    const TimePoint wake_time = process->compute_wake_time();
    if (wake_time < step_time) {
      step_time = wake_time;
      next_process = process;
    }
  }
  if (step_time == kNever || step_time > deadline) {
    if (deadline != kNever) now_ = std::max(now_, deadline);
    return false;
  }
  now_ = step_time;
  ++step_count_;
  if (next_process != nullptr) {
    next_process->run_iteration();
  } else {
    std::ranges::pop_heap(events_, std::greater<>{});
    const std::function<void()> callback = std::move(events_.back().callback);
    events_.pop_back();
    callback();
  }
  return true;
}

bool EventLoop::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (!run_step(deadline)) return condition();
  }
  return true;
}

void EventLoop::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

}  // namespace keel::simulation
