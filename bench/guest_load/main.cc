// Loads one vhost-user-blk device from several threads, as a guest with a queue for each vCPU does.
// A worker of `keel bench` has whole volumes, and is slower than a volume on several cores.
//
// Each thread has its own part of the working set, keeps its data in the guest's memory, and checks
// every byte that it reads. The program prints a line for each phase: its start on CLOCK_BOOTTIME
// in seconds, and its requests a second.

#include <absl/random/distributions.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>
#include <list>
#include <random>

#include "common/base/prefetch.h"
#include "common/reactor/thread.h"
#include "front_ends/vhost/front_end.h"
#include "front_ends/vhost/protocol.h"
#include "tools/bench/load/block_verifier.h"

namespace keel::guest_load {
namespace {

using bench::BlockVerifier;

constexpr Duration kStallTimeout = 60s;

struct Options {
  std::string socket_path;
  std::vector<unsigned> cpus;
  std::uint64_t working_set_bytes = 1 << 30;
  std::uint32_t request_bytes = kBlockBytes;
  std::uint32_t depth = 256;  // Of each queue.
  bool is_sequential = false;
  std::vector<double> read_shares{1, 0};
  double warm_up_seconds = 0.6;
  double seconds = 2;
};

class alignas(kCacheLineBytes) QueueLoad {
 public:
  QueueLoad(const Options& options, vhost::FrontEnd& front_end, std::size_t queue_index)
      : options_(options),
        queue_(front_end.get_queues()[queue_index]),
        request_block_count_(options.request_bytes / kBlockBytes),
        position_count_(options.working_set_bytes / options.cpus.size() / options.request_bytes),
        first_byte_(queue_index * position_count_ * options.request_bytes),
        verifier_(random_(), position_count_ * request_block_count_,
                  BlockVerifier::WriteOrder::kSubmission) {
    queue_.set_interrupts_enabled(false);
    vhost::DriverMemory& memory = front_end.get_memory();
    for (std::uint32_t index = 0; index < options.depth; ++index) {
      CheckedRequest& request = requests_.emplace_back(*this);
      request.data = memory.get_pointer(memory.allocate(options.request_bytes));
      request.length_bytes = options.request_bytes;
      free_requests_.push_back(&request);
    }
  }

  // Reads or writes the queue's whole part once, and returns the number of requests.
  std::uint64_t access_all(Operation operation) {
    for (std::uint64_t position = 0; position < position_count_;) {
      while (!free_requests_.empty() && position < position_count_)
        start_request(operation, position++);
      poll_queue();
    }
    finish_requests();
    return position_count_;
  }

  // Returns the number of requests that complete from `start` until `end`.
  std::uint64_t run_phase(double read_share, TimePoint start, TimePoint end) {
    run_until(read_share, start);
    const std::uint64_t previous_count = completion_count_;
    run_until(read_share, end);
    const std::uint64_t count = completion_count_ - previous_count;
    finish_requests();
    return count;
  }

 private:
  struct CheckedRequest final : Request {
    explicit CheckedRequest(QueueLoad& load) : owner(load), versions(load.request_block_count_) {}
    void on_completion(Status status) override { owner.finish_request(*this, status); }
    MutableBytes get_block(std::uint32_t index) const {
      return {data + std::size_t{index} * kBlockBytes, kBlockBytes};
    }

    QueueLoad& owner;
    std::uint64_t first_block = 0;
    std::vector<BlockVerifier::Version> versions;  // The written or the oldest allowed ones.
  };

  void run_until(double read_share, TimePoint end) {
    read_share_ = read_share;
    while (BootClock::now() < end) {
      while (!free_requests_.empty()) start_random_request();
      poll_queue();
    }
    read_share_.reset();
  }

  void start_random_request() {
    start_request(absl::Bernoulli(random_, *read_share_) ? Operation::kRead : Operation::kWrite,
                  options_.is_sequential
                      ? next_position_++ % position_count_
                      : absl::Uniform(random_, std::uint64_t{0}, position_count_));
  }

  void start_request(Operation operation, std::uint64_t position) {
    CheckedRequest& request = *free_requests_.back();
    free_requests_.pop_back();
    request.operation = operation;
    request.offset_bytes = first_byte_ + position * options_.request_bytes;
    request.first_block = position * request_block_count_;
    for (std::uint32_t index = 0; index < request_block_count_; ++index) {
      const std::uint64_t block = request.first_block + index;
      BlockVerifier::Version& version = request.versions[index];
      if (operation == Operation::kRead) {
        version = verifier_.start_read(block, request.get_block(index));
      } else {
        version = verifier_.create_version();
        verifier_.start_write(block, version, request.get_block(index));
      }
    }
    queue_.submit(request);
  }

  void finish_request(CheckedRequest& request, Status status) {
    if (!status.is_ok())
      throw Error(status.code, fmt::format("the request at byte {} failed", request.offset_bytes));
    for (std::uint32_t index = 0; index < request_block_count_; ++index) {
      const std::uint64_t block = request.first_block + index;
      if (request.operation == Operation::kWrite) {
        verifier_.acknowledge_write(block, request.versions[index]);
      } else if (const auto defect = verifier_.check_read(block, request.versions[index],
                                                          request.get_block(index))) {
        throw Error(StatusCode::kCorrupt,
                    fmt::format("the read at byte {} has a {}", request.offset_bytes, *defect));
      }
    }
    ++completion_count_;
    free_requests_.push_back(&request);
    if (read_share_) start_random_request();
  }

  void poll_queue() {
    queue_.kick();
    if (queue_.run_completions()) {
      progress_time_ = BootClock::now();
    } else if (BootClock::now() - progress_time_ > kStallTimeout) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("no request completed for {} s", kStallTimeout / 1s));
    }
  }

  void finish_requests() {
    while (free_requests_.size() < requests_.size()) poll_queue();
  }

  const Options& options_;
  vhost::DriverQueue& queue_;
  std::mt19937_64 random_{std::random_device{}()};
  const std::uint32_t request_block_count_;
  const std::uint64_t position_count_;  // Of the requests that fit in this queue's part.
  const std::uint64_t first_byte_;
  BlockVerifier verifier_;
  std::list<CheckedRequest> requests_;
  std::vector<CheckedRequest*> free_requests_;
  std::optional<double> read_share_;  // Set while each completion starts another request.
  std::uint64_t next_position_ = 0;
  std::uint64_t completion_count_ = 0;
  TimePoint progress_time_ = BootClock::now();
};

// Runs `function` for each load on its CPU, and returns the sum of the results.
std::uint64_t run_threads(const Options& options, std::list<QueueLoad>& loads,
                          const std::function<std::uint64_t(QueueLoad&)>& function) {
  std::vector<std::future<std::uint64_t>> results;
  std::vector<std::jthread> threads;
  for (QueueLoad& load : loads) {
    std::packaged_task<std::uint64_t()> task{[&] { return function(load); }};
    results.push_back(task.get_future());
    threads.push_back(reactor::start_thread("vcpu", options.cpus[threads.size()], std::move(task)));
  }
  std::uint64_t sum = 0;
  for (std::future<std::uint64_t>& result : results) sum += result.get();
  return sum;
}

void run_phases(const Options& options) {
  if (options.request_bytes % kBlockBytes != 0 ||
      options.working_set_bytes < options.cpus.size() * options.request_bytes) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--request-size must be a multiple of {}, and --working-set must hold "
                            "one request for each CPU",
                            kBlockBytes));
  }
  vhost::FrontEnd front_end(options.cpus.size(), vhost::kQueueSizeMax);
  front_end.connect(options.socket_path);
  std::list<QueueLoad> loads;
  while (loads.size() < options.cpus.size()) loads.emplace_back(options, front_end, loads.size());

  run_threads(options, loads, [](QueueLoad& load) { return load.access_all(Operation::kWrite); });
  for (const double read_share : options.read_shares) {
    const auto to_duration = [](double seconds) { return round<Duration>(seconds * 1s); };
    const TimePoint start = BootClock::now() + to_duration(options.warm_up_seconds);
    const std::uint64_t count = run_threads(options, loads, [&](QueueLoad& load) {
      return load.run_phase(read_share, start, start + to_duration(options.seconds));
    });
    fmt::print("{:.3f} {:.0f}\n", start.time_since_epoch() / 1.0s,
               static_cast<double>(count) / options.seconds);
  }
  run_threads(options, loads, [](QueueLoad& load) { return load.access_all(Operation::kRead); });
}

int run_program(int argument_count, char** arguments) {
  CLI::App app{"Overwrites a vhost-user-blk device, and loads it with a queue for each CPU."};
  Options options;
  app.option_defaults()->always_capture_default();
  app.add_option("socket", options.socket_path, "The device's socket")->required();
  app.add_option("--cpus", options.cpus, "Such as 4,5,6")->delimiter(',')->required();
  app.add_option("--working-set", options.working_set_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--request-size", options.request_bytes)
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(std::uint64_t{kBlockBytes}, kTransferBytesMax / 2));
  app.add_option("--depth", options.depth, "Of each queue")->check(CLI::Range(1, 1024));
  app.add_flag("--sequential", options.is_sequential);
  app.add_option("--read-shares", options.read_shares, "One for each phase")
      ->delimiter(',')
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--seconds", options.seconds, "Of each phase")->check(CLI::Range(0.1, 3600.0));
  CLI11_PARSE(app, argument_count, arguments);
  run_phases(options);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace keel::guest_load

int main(int argument_count, char** arguments) try {
  return keel::guest_load::run_program(argument_count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
