#include "tools/bench/worker.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/config/units.h"
#include "common/reactor/busy_time.h"
#include "common/reactor/heap.h"
#include "common/reactor/thread.h"

namespace keel::bench {
namespace {

// Bounds how long a blocked worker takes to notice a task or a stop request.
constexpr Duration kPollTimeoutMax = 2ms;
constexpr Duration kStallCheckInterval = 5s;

}  // namespace

Worker::Worker(const std::string& thread_name, std::optional<unsigned> cpu,
               std::vector<std::string> volume_names)
    : volume_names_(std::move(volume_names)),
      thread_(reactor::start_thread(thread_name, cpu, [this, cpu] {
        if (cpu) reactor::prefault_heap();
        run_thread();
      })) {}

Worker::~Worker() { is_stop_requested_ = true; }

std::future<void> Worker::connect(TransportFactory create_transport) {
  return post_task([this, create = std::move(create_transport)] { transport_ = create(); });
}

void Worker::reset_generator(std::uint64_t random_seed) {
  generator_ = std::make_unique<Generator>(random_seed);
}

const VolumeLoad& Worker::add_load(const Workload& workload, BlockVerifier& verifier,
                                   std::size_t volume_index) {
  return generator_->add_load(workload, verifier, *transport_, volume_index);
}

std::future<void> Worker::run_loads(const Schedule& schedule) {
  return post_task([this, schedule] {
    const std::vector<std::uint64_t> initial_counts = read_failover_counts();
    const Counters initial_counters = transport_->read_counters();
    const TimePoint start_time = BootClock::now();
    const Duration initial_busy_time = reactor::get_thread_busy_time();
    generator_->start(schedule);
    run_generator();
    utilization_ = 1.0 * (reactor::get_thread_busy_time() - initial_busy_time) /
                   std::max(BootClock::now() - std::max(start_time, schedule.start), 1ns);
    counters_ = transport_->read_counters();
    for (const auto& [key, value] : initial_counters) counters_[key] -= value;
    failover_counts_ = read_failover_counts();
    for (std::size_t index = 0; index < initial_counts.size(); ++index) {
      failover_counts_[index] -= initial_counts[index];
    }
  });
}

std::future<void> Worker::post_task(std::function<void()> function) {
  task_ = std::packaged_task<void()>{std::move(function)};
  std::future<void> future = task_.get_future();
  has_task_ = true;
  return future;
}

void Worker::run_thread() {
  while (!is_stop_requested_) {
    if (has_task_.exchange(false)) {
      // The controlling thread may overwrite task_ as soon as the future is ready.
      std::exchange(task_, {})();
    } else if (transport_) {
      transport_->poll(kPollTimeoutMax);
    } else {
      std::this_thread::sleep_for(kPollTimeoutMax);
    }
  }
  transport_.reset();
}

void Worker::run_generator() {
  TimePoint now = BootClock::now();
  TimePoint stall_check_time = now + kStallCheckInterval;
  while (!generator_->is_finished() && !is_stop_requested_) {
    transport_->poll(std::clamp(generator_->get_next_deadline() - now, 0ns, kPollTimeoutMax));
    now = BootClock::now();
    generator_->poll(now);

    if (now < stall_check_time) continue;
    stall_check_time = now + kStallCheckInterval;
    if (const VolumeLoad* load = generator_->find_stalled_load(now, kStallTimeout)) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("volume {} completed none of its requests in {}; check "
                              "`keel cluster status`",
                              volume_names_[load->get_volume_index()],
                              config::format_duration(kStallTimeout)));
    }
  }
}

std::vector<std::uint64_t> Worker::read_failover_counts() const {
  std::vector<std::uint64_t> counts(volume_names_.size());
  for (std::size_t index = 0; index < counts.size(); ++index) {
    counts[index] = transport_->get_failover_count(index);
  }
  return counts;
}

}  // namespace keel::bench
