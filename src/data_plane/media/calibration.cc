#include "data_plane/media/calibration.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <barrier>
#include <future>
#include <nlohmann/json.hpp>
#include <random>
#include <utility>

#include "common/base/buffer_pool.h"
#include "common/config/files.h"
#include "common/logging/log.h"
#include "data_plane/media/file_device.h"
#include "keel/status.h"

namespace keel::media {
namespace {

constexpr Duration kPhaseDuration = 60ms;
constexpr std::uint64_t kScratchBytes = std::uint64_t{16} << 20;
// Together they keep 512 requests in flight.
constexpr std::size_t kScratchFileCountMax = 16;
constexpr unsigned kSaturatingQueueDepth = 32;
// An assumption for devices that may not be written: a durable write costs three reads.
constexpr int kEstimatedWriteFactor = 3;

struct Workload {
  bool is_write = false;
  std::uint32_t block_count = 1;
  unsigned queue_depth = 1;
};

struct Probe final : io::DeviceRequest {
  void on_completion(bool is_success) override {
    is_outstanding = false;
    failure_count += is_success ? 0 : 1;
  }

  Buffer buffer;
  MutableBytes segment;
  bool is_outstanding = false;
  Duration::rep failure_count = 0;
};

// Completes requests in the next poll, without transferring bytes.
class NullDevice final : public io::Device {
 public:
  void submit(io::DeviceRequest& request) override { requests_.push_back(&request); }
  bool poll(TimePoint /*now*/) override {
    const auto requests = std::exchange(requests_, {});
    for (io::DeviceRequest* request : requests) request->on_completion(true);
    return !requests.empty();
  }
  TimePoint get_next_deadline() const override { return requests_.empty() ? kNever : kImmediately; }
  std::uint64_t get_size_bytes() const override { return kScratchBytes; }
  std::uint64_t get_size_limit_bytes() const override { return kScratchBytes; }
  void request_size(std::uint64_t /*size_bytes*/) override {}

 private:
  std::vector<io::DeviceRequest*> requests_;
};

// Runs closed-loop workloads at random offsets.
class LoadGenerator {
 public:
  LoadGenerator(io::Device& device, const PollFunction& poll, const std::function<void()>& on_phase)
      : device_(device), poll_(poll), on_phase_(on_phase) {
    for (Probe& probe : probes_) {
      probe.buffer = buffer_pool_.allocate(kChunkBlockCount);
      // Random bytes, because some devices compress or deduplicate.
      std::ranges::generate(probe.buffer.get_bytes(),
                            [this] { return static_cast<std::byte>(random_()); });
      probe.segments = {&probe.segment, 1};
    }
  }

  // Returns the elapsed time divided by the number of requests.
  Duration measure_request_time(const Workload& workload) {
    const std::span probes = std::span{probes_}.first(workload.queue_depth);
    if (on_phase_) on_phase_();
    const TimePoint start_time = poll_();
    TimePoint now = start_time;
    Duration::rep request_count = 0;
    for (; now < start_time + kPhaseDuration; now = poll_()) {
      for (Probe& probe : probes) {
        if (probe.is_outstanding) continue;
        submit_probe(probe, workload);
        ++request_count;
      }
    }
    while (std::ranges::any_of(probes, &Probe::is_outstanding)) now = poll_();
    Duration::rep failure_count = 0;
    for (Probe& probe : probes) failure_count += std::exchange(probe.failure_count, 0);
    // A store survives bad sectors, one of which may take a whole phase to fail.
    if (failure_count > (workload.is_write ? 0 : std::max<Duration::rep>(request_count / 2, 1))) {
      throw Error(StatusCode::kInternal, "a device request failed during calibration");
    }
    return (now - start_time) / request_count;
  }

 private:
  void submit_probe(Probe& probe, const Workload& workload) {
    probe.segment = probe.buffer.get_bytes().first(workload.block_count * kBlockBytes);
    probe.offset_bytes =
        random_() % (device_.get_size_bytes() / probe.segment.size()) * probe.segment.size();
    probe.is_write = workload.is_write;
    probe.is_outstanding = true;
    device_.submit(probe);
  }

  io::Device& device_;
  const PollFunction& poll_;
  const std::function<void()>& on_phase_;
  std::mt19937_64 random_;
  BufferPool buffer_pool_;
  std::array<Probe, kSaturatingQueueDepth> probes_;
};

struct OperationCosts {
  Duration idle_latency;
  Duration per_request;
  Duration per_block;
};

OperationCosts measure_operation(LoadGenerator& generator, bool is_write) {
  return {generator.measure_request_time({is_write, 1, 1}),
          generator.measure_request_time({is_write, 1, kSaturatingQueueDepth}),
          generator.measure_request_time({is_write, kChunkBlockCount, kSaturatingQueueDepth}) /
              kChunkBlockCount};
}

MediaCosts measure_file(const DeviceOptions& options, bool is_scratch, std::barrier<>& barrier) {
  const absl::Cleanup leave_barrier = [&] { barrier.arrive_and_drop(); };
  reactor::Reactor reactor;
  const std::unique_ptr<io::Device> device = open_file_device(reactor, options);
  reactor.add_poller(*device);
  if (is_scratch) {
    remove(options.path);
    device->request_size(kScratchBytes);
    while (device->get_size_bytes() < device->get_size_limit_bytes()) reactor.run_once(1s);
  }
  if (device->get_size_bytes() < kChunkBytes) {
    throw Error(StatusCode::kNoSpace,
                fmt::format("cannot calibrate on {}: it needs {} bytes of space",
                            options.path.native(), kScratchBytes));
  }
  return measure_device(
      *device, is_scratch,
      [&] {
        reactor.run_once(1ms);
        return BootClock::now();
      },
      [&] { barrier.arrive_and_wait(); });
}

// Runs each workload on all files at once, and adds up their rates.
MediaCosts measure_files(std::span<const DeviceOptions> files, bool is_scratch) {
  std::barrier<> barrier(std::ssize(files));
  std::vector<std::future<MediaCosts>> results;
  for (const DeviceOptions& options : files)
    results.push_back(
        std::async(std::launch::async, measure_file, options, is_scratch, std::ref(barrier)));
  MediaCosts total = results.front().get();
  for (std::future<MediaCosts>& result : std::span{results}.subspan(1)) {
    const MediaCosts costs = result.get();
    for (Duration MediaCosts::*field : kRateFields)
      total.*field =
          total.*field * (costs.*field).count() / (total.*field + costs.*field + 1ns).count();
    total.idle_latency = std::min(total.idle_latency, costs.idle_latency);
  }
  return total;
}

constexpr std::array<std::pair<const char*, Duration MediaCosts::*>, 5> kCacheFields{{
    {"read_ns", &MediaCosts::read},
    {"write_ns", &MediaCosts::write},
    {"read_per_block_ns", &MediaCosts::read_per_block},
    {"write_per_block_ns", &MediaCosts::write_per_block},
    {"idle_latency_ns", &MediaCosts::idle_latency},
}};

std::optional<MediaCosts> load_costs(const std::filesystem::path& path) {
  if (is_empty(path)) return std::nullopt;
  auto document = nlohmann::json::parse(config::read_text_file(path), nullptr, false);
  MediaCosts costs{.has_shared_sync = true};
  for (const auto& [key, field] : kCacheFields) {
    if (!document.is_object() || !document[key].is_number_unsigned() ||
        document[key] > Duration{1s}.count()) {
      logging::log_warning("the calibration file lacks a valid value; calibrating again",
                           {{"path", path.native()}, {"key", key}});
      return std::nullopt;
    }
    costs.*field = Duration{document[key].get<Duration::rep>()};
  }
  return costs;
}

void save_costs(const std::filesystem::path& path, const MediaCosts& costs) {
  nlohmann::json document;
  for (const auto& [key, field] : kCacheFields) document[key] = (costs.*field).count();
  config::write_private_file(path, document.dump(2) + "\n");
}

}  // namespace

MediaCosts measure_device(io::Device& device, bool may_write, const PollFunction& poll,
                          const std::function<void()>& on_phase) {
  LoadGenerator generator(device, poll, on_phase);
  const OperationCosts read = measure_operation(generator, false);
  const OperationCosts write = may_write ? measure_operation(generator, true)
                                         : OperationCosts{read.idle_latency * kEstimatedWriteFactor,
                                                          read.per_request * kEstimatedWriteFactor,
                                                          read.per_block * kEstimatedWriteFactor};
  return {.read = read.per_request,
          .write = write.per_request,
          .read_per_block = read.per_block,
          .write_per_block = write.per_block,
          .idle_latency = std::max(read.idle_latency, write.idle_latency),
          .has_shared_sync = true};
}

MediaCosts measure_profile(const DeviceProfile& profile) {
  const auto device = apply_profile(std::make_unique<NullDevice>(), profile);
  TimePoint now{1s};
  MediaCosts costs = measure_device(*device, true, [&] {
    if (const TimePoint deadline = device->get_next_deadline(); deadline != kNever)
      now = std::max(now, deadline);
    device->poll(now);
    return now;
  });
  costs.has_shared_sync = false;
  return costs;
}

MediaCosts calibrate_disk(std::span<const DeviceOptions> shards, std::size_t shard_count,
                          const std::filesystem::path& cache_path) {
  if (is_block_file(shards.front().path)) return measure_files(shards, /*is_scratch=*/false);

  const reactor::FileDescriptor lock{
      open(cache_path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR)};
  if (!lock.is_valid() || TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0)
    reactor::throw_system_error("lock", cache_path.native());
  if (const std::optional<MediaCosts> costs = load_costs(cache_path)) return *costs;

  std::vector scratch_files(std::min(shard_count, kScratchFileCountMax), shards.front());
  for (std::size_t index = 0; index < scratch_files.size(); ++index) {
    scratch_files[index].path += fmt::format(".calibration-scratch-{}", index);
    scratch_files[index].size_limit_bytes = kScratchBytes;
  }
  const std::filesystem::path& store_path = shards.front().path;
  std::error_code error;
  const bool has_store = file_size(store_path, error) >= kScratchBytes && !error;
  // A store may have grown to fill its file system.
  if (has_store && space(store_path).available < (scratch_files.size() + 1) * kScratchBytes) {
    logging::log_warning("the file system has no space for a calibration; measuring only reads",
                         {{"path", store_path.native()}});
    return measure_files(shards.first(1), /*is_scratch=*/false);
  }
  const MediaCosts costs = measure_files(scratch_files, /*is_scratch=*/true);
  save_costs(cache_path, costs);
  return costs;
}

}  // namespace keel::media
