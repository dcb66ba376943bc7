#include "tools/bench/runner.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <iostream>
#include <map>
#include <thread>

#include "common/config/units.h"
#include "common/logging/progress.h"
#include "common/reactor/thread.h"
#include "tools/bench/backend.h"
#include "tools/bench/report/part_file.h"
#include "tools/bench/report/time_units.h"
#include "tools/bench/worker_pool.h"

namespace keel::bench {
namespace {

// How often a wait checks for an interruption.
constexpr Duration kWaitStep = 50ms;
// Lets every worker receive a phase before its first request is due.
constexpr Duration kStartDelay = 20ms;
// Every live node sends a heartbeat, with its counters, within this time.
constexpr Duration kHeartbeatDelayMax = 1300ms;
// A part sweeps this many volumes at a time. Hundreds would overflow the queues of its network.
constexpr std::size_t kPartSweepVolumeCount = 16;

// Returns a CPU for each worker, or none if `cpus` are too few. Sets the affinity that the threads
// started later inherit, so that none of them preempts a pinned worker.
std::vector<unsigned> assign_cpus(std::vector<unsigned> cpus, unsigned worker_count) {
  if (cpus.size() < worker_count) {
    if (!cpus.empty()) reactor::set_allowed_cpus(cpus);
    return {};
  }
  cpus.resize(worker_count);
  reactor::set_allowed_cpus(reactor::get_background_cpus(cpus));
  return cpus;
}

class Runner {
 public:
  Runner(const Scenario& scenario, const RunOptions& options,
         const std::atomic<bool>& is_interrupted)
      : scenario_(scenario),
        options_(options),
        is_interrupted_(is_interrupted),
        part_(options.part.value_or(Part{})),
        random_(options.random_seed + part_.index),
        report_{.worker_cpus = assign_cpus(options.cpus, scenario.get_worker_count())},
        backend_(scenario, options) {}

  Report execute_scenario();

 private:
  void create_volumes();
  void start_workers();
  void sweep_working_set(Operation operation);
  void sweep_volumes(const std::function<std::optional<Workload>(const Group&)>& create_workload);
  void overwrite_working_set(const Group& group);
  void run_prepared_loads();
  void read_start_time();
  void run_phase(const Phase& phase);
  TimePoint get_start_time(const Phase& phase) const;
  bool has_ended(const Phase& phase) const;
  Schedule wait_for_start(const Phase& phase) const;
  const ZipfDistribution* get_offsets(const Group& group);
  Duration wait_until_healthy(Duration timeout) const;
  void scale_rates(const Phase& phase);
  std::vector<FaultReport> inject_faults(const Phase& phase, TimePoint start);
  std::optional<RecoveryReport> measure_recovery(const std::vector<FaultReport>& faults,
                                                 const Schedule& schedule);
  void sleep_until(TimePoint time) const;
  std::vector<VolumeResult> collect_results();
  void wait_for_workers();
  void check_interruption() const;
  void print_progress(std::string_view message) const;

  const Scenario& scenario_;
  const RunOptions& options_;
  const std::atomic<bool>& is_interrupted_;
  Part part_;
  const TimePoint start_time_ = BootClock::now();
  TimePoint phase_end_;
  RandomEngine random_;
  Report report_;
  Backend backend_;
  std::vector<VolumePlan> volumes_;
  std::map<const Group*, ZipfDistribution> offsets_;
  std::atomic<TimePoint> fault_time_{kNever};
  std::optional<PartWriter> part_writer_;
  std::optional<WorkerPool> workers_;
};

Report Runner::execute_scenario() {
  if (options_.part) part_writer_.emplace(options_.part_path);
  if (options_.part && !options_.reads_start_time) part_writer_->write_header(scenario_, part_);
  report_.interface_name = kInterfaceNames.at(static_cast<std::size_t>(options_.interface));
  report_.random_seed = options_.random_seed;
  report_.storage_core_count = backend_.count_storage_cores();
  print_progress("creating volumes");
  create_volumes();
  print_progress("attaching volumes");
  start_workers();
  print_progress(fmt::format("prefilling {}", config::format_size(report_.working_set_bytes)));
  sweep_working_set(Operation::kWrite);
  for (const Group& group : scenario_.groups) overwrite_working_set(group);
  if (options_.reads_start_time) read_start_time();
  if (has_ended(scenario_.phases.back())) {
    throw Error(StatusCode::kUnavailable,
                "this part is too late for every phase; choose a later "
                "--start-at, and check the clock");
  }
  if (!scenario_.list_faults().empty()) backend_.take_resync_bytes();  // Earlier ones do not count.
  for (const Phase& phase : scenario_.phases) {
    if (report_.error_count == 0) run_phase(phase);
  }
  if (report_.error_count == 0) {
    // Skewed reads rarely reach cold blocks, so a lost write could otherwise go unnoticed.
    print_progress("reading the working set back");
    sweep_working_set(Operation::kRead);
  }
  if (part_writer_) part_writer_->write_end(report_);
  print_progress("cleaning up");
  return report_;
}

void Runner::create_volumes() {
  WorkerAssigner assigner{scenario_.get_worker_count(), options_.mixes_groups};
  for (VolumePlan& volume : plan_volumes(scenario_, part_)) {
    check_interruption();
    const auto [worker_index, volume_index] = assigner.assign_volume(*volume.group);
    if (const std::uint32_t client_count = options_.worker_client_count;
        volume.group->is_assigned) {
      volume.host_name = client_count == 0 ? fmt::format("bench-{}", part_.index)
                                           : fmt::format("bench-{}-{}-{}", part_.index,
                                                         worker_index, volume_index % client_count);
    }
    try {
      backend_.create_volume(volume);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kInsufficientCapacity) throw;
      if (report_.refused_volume_count++ == 0) report_.first_refusal = error.what();
      continue;
    }
    validate_load(volume);
    report_.working_set_bytes += volume.group->get_data_bytes();
    volumes_.push_back(std::move(volume));
  }
  if (volumes_.empty()) throw Error(StatusCode::kInsufficientCapacity, report_.first_refusal);
  report_.volume_count = volumes_.size();
  const api::ClusterStatus status = backend_.get_cluster_status();
  report_.reserved_iops = status.reserved_iops;
  report_.reservable_iops = status.reservable_iops;
}

void Runner::start_workers() {
  report_.worker_count = scenario_.get_worker_count();
  const bool is_spinning = !report_.worker_cpus.empty();
  const auto write_order = options_.interface == Interface::kNative
                               ? BlockVerifier::WriteOrder::kSubmission
                               : BlockVerifier::WriteOrder::kUnspecified;
  workers_.emplace(volumes_, WorkerPool::Options{.worker_count = report_.worker_count,
                                                 .cpus = report_.worker_cpus,
                                                 .mixes_groups = options_.mixes_groups,
                                                 .write_order = write_order});
  workers_->start_connecting([this, is_spinning](const std::vector<const VolumePlan*>& volumes) {
    return backend_.create_transport(volumes, is_spinning);
  });
  wait_for_workers();
}

void Runner::sweep_working_set(Operation operation) {
  sweep_volumes([&](const Group& group) -> std::optional<Workload> {
    if (operation == Operation::kWrite && !group.is_prefilled) return std::nullopt;
    return create_sweep_workload(group, operation);
  });
  const auto is_sparse = [](const Group& group) { return group.sparse_range.extent_count > 0; };
  if (absl::c_none_of(scenario_.groups, is_sparse)) return;
  sweep_volumes([&](const Group& group) -> std::optional<Workload> {
    if (!is_sparse(group) || (group.sparse_range.is_aged && operation == Operation::kWrite))
      return std::nullopt;
    return create_sparse_sweep_workload(group, operation);
  });
}

void Runner::sweep_volumes(
    const std::function<std::optional<Workload>(const Group&)>& create_workload) {
  const std::size_t batch_size = options_.part ? kPartSweepVolumeCount : volumes_.size();
  for (std::size_t batch_index = 0; batch_index * batch_size < volumes_.size(); ++batch_index) {
    workers_->prepare_loads(
        [&](const VolumePlan& volume) -> std::optional<Workload> {
          if ((&volume - volumes_.data()) / batch_size != batch_index) return std::nullopt;
          return create_workload(*volume.group);
        },
        random_);
    run_prepared_loads();
  }
}

void Runner::overwrite_working_set(const Group& group) {
  if (group.overwrite_count == 0) return;
  print_progress("overwriting group " + group.name);
  const ZipfDistribution offsets(group.get_addressed_bytes() / group.get_block_bytes(), 0, random_);
  workers_->prepare_loads(
      [&](const VolumePlan& volume) -> std::optional<Workload> {
        if (volume.group != &group) return std::nullopt;
        return create_overwrite_workload(group, offsets);
      },
      random_);
  run_prepared_loads();
}

void Runner::run_prepared_loads() {
  const TimePoint now = BootClock::now();
  workers_->start_loads({.start = now, .measurement_start = now});
  collect_results();
}

void Runner::read_start_time() {
  print_progress("reading the start time from standard input");
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  while (poll(&input, 1, kWaitStep / 1ms) <= 0) check_interruption();
  std::string line;
  std::getline(std::cin, line);
  part_.start_time = parse_start_time(line);
  part_writer_->write_header(scenario_, part_);
}

void Runner::run_phase(const Phase& phase) {
  if (has_ended(phase)) return print_progress("too late for phase " + phase.name);
  const Duration health_wait = wait_until_healthy(phase.health_timeout);
  print_progress("phase " + phase.name);
  scale_rates(phase);
  workers_->prepare_loads(
      [&](const VolumePlan& volume) -> std::optional<Workload> {
        if (!absl::c_linear_search(phase.group_names, volume.group->name)) return std::nullopt;
        return create_phase_workload(volume, phase, get_offsets(*volume.group), random_);
      },
      random_, phase.has_windows ? phase.duration : 0ns);
  Schedule schedule = wait_for_start(phase);
  const Duration start_delay = std::max(BootClock::now() - schedule.measurement_start, 0ns);
  if (!phase.faults.empty()) schedule.fault_time = &fault_time_;
  fault_time_ = kNever;
  phase_end_ = schedule.end;
  workers_->start_loads(schedule);
  std::vector<FaultReport> faults = inject_faults(phase, schedule.measurement_start);
  const std::optional<RecoveryReport> recovery = measure_recovery(faults, schedule);

  if (phase.group_names.empty()) sleep_until(schedule.end);
  const std::vector<VolumeResult> results = collect_results();
  const Counters counters = workers_->sum_counters();
  if (part_writer_) part_writer_->write_phase(report_, phase, results, counters, start_delay);
  PhaseReport report = summarize_phase(phase, results, report_.find_phase(phase.baseline));
  report.counters = counters;
  report.recovery = recovery;
  report.worker_utilizations = workers_->get_utilizations();
  report.health_wait = health_wait;
  report.start_time = schedule.measurement_start;
  report.faults = std::move(faults);
  report_.phases.push_back(std::move(report));
}

// Returns when the warm-up of `phase` starts, which for a part may be in the past.
TimePoint Runner::get_start_time(const Phase& phase) const {
  const TimePoint now = BootClock::now();
  if (!options_.part) return now + kStartDelay;
  return now + (part_.start_time - std::chrono::system_clock::now()) +
         get_phase_offset(scenario_, phase);
}

bool Runner::has_ended(const Phase& phase) const {
  return get_start_time(phase) + phase.warm_up + phase.duration <= BootClock::now();
}

// A part that is late shortens its warm-up, so that all parts measure the same interval. If it is
// later still, the arrivals since the start of that interval are its backlog.
Schedule Runner::wait_for_start(const Phase& phase) const {
  const TimePoint start = get_start_time(phase);
  const TimePoint measurement_start = start + phase.warm_up;
  sleep_until(start - kStartDelay);
  return {std::clamp(BootClock::now(), start, measurement_start), measurement_start,
          measurement_start + phase.duration};
}

void Runner::scale_rates(const Phase& phase) {
  const PhaseReport* reference = report_.find_phase(phase.load_phase);
  for (VolumePlan& volume : volumes_) {
    volume.rate_share = phase.rate_share;
    volume.scaled_rate_iops = 0;
    if (reference == nullptr || volume.group->is_open_loop() ||
        !absl::c_linear_search(phase.group_names, volume.group->name)) {
      continue;
    }
    const LoadReport* load = reference->find_volume(volume);
    if (load == nullptr || load->iops == 0) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("phase {}: volume {} completed no request in load_phase={}",
                              phase.name, volume.get_name(), phase.load_phase));
    }
    volume.scaled_rate_iops = phase.load_share * load->iops;
  }
}

const ZipfDistribution* Runner::get_offsets(const Group& group) {
  if (group.is_sequential) return nullptr;
  const std::uint32_t offset_count = group.get_addressed_bytes() / group.request_bytes;
  return &offsets_.try_emplace(&group, offset_count, group.block_skew, random_).first->second;
}

Duration Runner::wait_until_healthy(Duration timeout) const {
  if (timeout == 0ns) return 0ns;
  const TimePoint start = BootClock::now();
  while (const std::optional<std::string> problem = backend_.find_health_problem()) {
    if (BootClock::now() > start + timeout) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("the cluster is not healthy after wait_healthy={}: {}",
                              config::format_duration(timeout), *problem));
    }
    check_interruption();
    std::this_thread::sleep_for(kWaitStep);
  }
  return BootClock::now() - start;
}

std::vector<FaultReport> Runner::inject_faults(const Phase& phase, TimePoint start) {
  std::vector<FaultReport> reports;
  for (Fault fault : phase.faults) {
    sleep_until(start + fault.time);
    backend_.get_fault_injector().inject_fault(fault, [&] {
      const TimePoint now = BootClock::now();
      if (reports.empty()) fault_time_ = now;
      fault.time = now - start;
    });
    reports.push_back({.fault = fault, .duration = BootClock::now() - start - fault.time});
  }
  return reports;
}

std::optional<RecoveryReport> Runner::measure_recovery(const std::vector<FaultReport>& faults,
                                                       const Schedule& schedule) {
  const auto restores_node = [](const FaultReport& report) { return report.fault.restores_node(); };
  if (absl::c_none_of(faults, restores_node)) return std::nullopt;
  RecoveryReport recovery;
  while (restores_node(faults.back()) && BootClock::now() < schedule.end) {
    if (!backend_.find_health_problem()) {
      recovery.duration = BootClock::now() - schedule.measurement_start - faults.back().fault.time;
      break;
    }
    sleep_until(BootClock::now() + kWaitStep);
  }
  sleep_until(BootClock::now() + kHeartbeatDelayMax);
  recovery.resync_bytes = backend_.take_resync_bytes();
  return recovery;
}

void Runner::sleep_until(TimePoint time) const {
  for (Duration wait; (wait = time - BootClock::now()) > 0ns;) {
    check_interruption();
    std::this_thread::sleep_for(std::min(wait, kWaitStep));
  }
}

std::vector<VolumeResult> Runner::collect_results() {
  wait_for_workers();
  std::vector<VolumeResult> results = workers_->get_results();
  backend_.add_agent_failovers(results);
  for (const VolumeResult& result : results) {
    const Measurement& measurement = *result.measurement;
    if (measurement.error_count > 0 && report_.error_count == 0) {
      report_.first_error =
          fmt::format("volume {}: {}", result.plan->get_name(), measurement.first_error);
    }
    report_.error_count += measurement.error_count;
    report_.checked_block_count += measurement.checked_block_count;
  }
  return results;
}

void Runner::wait_for_workers() {
  logging::ProgressLine progress;
  while (!workers_->wait_for_workers(BootClock::now() + kWaitStep)) {
    check_interruption();
    const Duration remaining = phase_end_ - BootClock::now();
    progress.show_text(remaining > 0s ? fmt::format("{} s of the phase left", remaining / 1s)
                                      : "waiting for the workers");
  }
}

void Runner::check_interruption() const {
  if (is_interrupted_) throw Error(StatusCode::kUnavailable, "the benchmark was interrupted");
}

void Runner::print_progress(std::string_view message) const {
  fmt::print(stderr, "[{:5.1f} s] {}\n", get_seconds(BootClock::now() - start_time_), message);
}

}  // namespace

Report run_scenario(const Scenario& scenario, const RunOptions& options,
                    const std::atomic<bool>& is_interrupted) {
  return Runner{scenario, options, is_interrupted}.execute_scenario();
}

}  // namespace keel::bench
