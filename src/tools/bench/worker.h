#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "tools/bench/load/generator.h"
#include "tools/bench/load/transport.h"

namespace keel::bench {

// A run-to-completion thread that owns one Transport. It keeps polling between phases, because a
// lease holder drives its volumes' resync.
//
// One other thread controls it, and calls a method only when the previous future is ready.
class Worker {
 public:
  using TransportFactory = std::function<std::unique_ptr<Transport>()>;

  // A volume whose requests make no progress for this long fails the run.
  static constexpr Duration kStallTimeout = 60s;

  // `volume_names` is indexed like the transport's volumes.
  Worker(const std::string& thread_name, std::optional<unsigned> cpu,
         std::vector<std::string> volume_names);
  // Abandons the current phase and destroys the transport.
  ~Worker();

  std::future<void> connect(TransportFactory create_transport);

  // Replaces the previous phase's generator.
  void reset_generator(std::uint64_t random_seed);
  const VolumeLoad& add_load(const Workload& workload, BlockVerifier& verifier,
                             std::size_t volume_index);
  // The future is ready when every request of the added loads has completed.
  std::future<void> run_loads(const Schedule& schedule);

  // Both return the counts during the last run_loads.
  const Counters& get_counters() const { return counters_; }
  std::uint64_t get_failover_count(std::size_t volume_index) const {
    return failover_counts_[volume_index];
  }

  // Returns the part of the last run_loads in which the thread's Reactor had work.
  double get_utilization() const { return utilization_; }

 private:
  std::future<void> post_task(std::function<void()> function);
  void run_thread();
  void run_generator();
  std::vector<std::uint64_t> read_failover_counts() const;

  std::vector<std::string> volume_names_;
  std::vector<std::uint64_t> failover_counts_;
  double utilization_ = 0;
  Counters counters_;
  std::unique_ptr<Generator> generator_;  // Outlives the requests that transport_ holds.
  std::unique_ptr<Transport> transport_;
  std::packaged_task<void()> task_;
  std::atomic<bool> has_task_{false};
  std::atomic<bool> is_stop_requested_{false};
  std::jthread thread_;
};

}  // namespace keel::bench
