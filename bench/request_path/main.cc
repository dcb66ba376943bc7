// Measures what Keel's own code costs a client core and the shards for a request that arrives
// alone, and prints it as JSON. One thread runs all clients and three shards, in simulated time and
// without system calls. bench/request-path drives it.

#include <sys/epoll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <thread>

#include "common/base/prefetch.h"
#include "common/reactor/socket_setup.h"
#include "data_plane/client/engine.h"
#include "data_plane/shard/shard.h"
#include "front_ends/vhost/export.h"
#include "front_ends/vhost/front_end.h"
#include "memory_device.h"
#include "memory_network.h"

namespace keel::request_path {
namespace {

constexpr std::uint32_t kNodeCount = 3;
constexpr std::uint16_t kFirstNodePort = 7000;
constexpr std::uint32_t kStripeCount = 4;
constexpr std::uint64_t kVolumeBytes = 1 << 30;
constexpr std::uint32_t kWrittenBlockCount = 128;  // Of each volume.
constexpr Duration kBudget = 1ms;
constexpr Duration kNetworkDelay = 10us;
// Every request conforms, even if one client sends all of them.
constexpr qos::Settings kSettings{
    .reservation_iops = 20'000, .limit_iops = 200'000, .limit_bytes_per_second = 2ULL << 30};
constexpr wire::NodeKey kNodeKey{1};

struct Options {
  std::uint32_t client_count = 300;
  std::uint32_t read_percent = 70;
  std::uint32_t request_count = 30'000;
  std::size_t eviction_bytes = 0;
  bool uses_vhost = false;
};

// The time and the polls of the client, or of all shards.
struct Meter {
  Duration time{};
  std::uint64_t poll_count = 0;
  std::vector<Duration> read_times;
  std::vector<Duration> write_times;
};

struct World {
  TimePoint now{1000s};
  MemorySwitch network_switch;
  reactor::Reactor reactor{{.is_spinning = true}};
  vhost::Unmapper unmapper;
};

class Node {
 public:
  Node(World& world, std::uint32_t index)
      : world_(world),
        port_(kFirstNodePort + index),
        store_(store::open_store(
            device_, buffer_pool_,
            {.new_store_id = StoreId{index + 1}, .new_log_salt = 5, .log_bytes = 128 << 20})) {
    for (; store_->get_status() != store::StoreStatus::kReady; world.now += 10us) {
      device_.transfer_due_requests();
      device_.poll(world.now);
      store_->poll(world.now);
    }
    auto listener = std::make_unique<MemoryListener>(world.network_switch, port_);
    listener_ = listener.get();
    shard_ = shard::create_shard(std::move(listener), network_, *store_, buffer_pool_,
                                 {.node_key = kNodeKey,
                                  .cost_model = {.media_read = 5us,
                                                 .media_write = 5us,
                                                 .media_read_per_block = 2us,
                                                 .media_write_per_block = 2us,
                                                 .saturation_cost = MemoryDevice::kReadLatency},
                                  .recovery_budget = {1000, 50'000},
                                  .scrub_interval = 0s});
  }

  TimePoint get_next_deadline() const {
    if (world_.network_switch.has_input(port_) || listener_->has_connection()) return kImmediately;
    return std::min(device_.get_next_deadline(), shard_->get_next_deadline());
  }

  // Does what the NIC and the device would.
  void prepare_poll() {
    listener_->notify_observer();
    world_.network_switch.deliver_packets(port_);
    device_.transfer_due_requests();
  }
  void poll() {
    world_.network_switch.notify_reader();
    device_.poll(world_.now);
    shard_->poll(world_.now);
  }
  void finish_poll() {}

 private:
  World& world_;
  const std::uint16_t port_;
  MemoryNetwork network_{world_.network_switch};
  BufferPool buffer_pool_;
  MemoryDevice device_{world_.now};
  std::unique_ptr<store::Store> store_;
  MemoryListener* listener_ = nullptr;
  std::unique_ptr<shard::Shard> shard_;
};

wire::Lease make_lease(std::uint64_t volume_number) {
  wire::Lease lease{.volume_id = VolumeId{volume_number},
                    .lease_epoch = LeaseEpoch{1},
                    .size_bytes = kVolumeBytes,
                    .volume_key = {7}};
  for (std::uint32_t stripe_index = 0; stripe_index < kStripeCount; ++stripe_index) {
    wire::StripeGrant& grant = lease.stripes.emplace_back();
    grant.p99_budget_us = kBudget / 1us;
    grant.capability = {.volume_id = lease.volume_id,
                        .issued_revision = Revision{10},
                        .lease_epoch = lease.lease_epoch,
                        .stripe_index = stripe_index,
                        .stripe_count = kStripeCount,
                        .volume_block_count = kVolumeBytes / kBlockBytes,
                        .qos = kSettings};
    for (std::uint32_t slot = 0; slot < kNodeCount; ++slot) {
      const std::uint32_t node_index = (stripe_index + slot) % kNodeCount;
      grant.capability.members[slot] = {
          MemberId{(volume_number * kStripeCount + stripe_index) * kNodeCount + slot},
          StoreId{node_index + 1}};
      grant.endpoints[slot] = make_endpoint(kFirstNodePort + node_index);
    }
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  }
  return lease;
}

// A guest, and the export that serves it.
struct VhostExport {
  VhostExport(World& world, qos::CoreScheduler& core, exports::Volume& volume,
              const std::filesystem::path& socket_path)
      : server(core, {.preallocated_bytes = 0}),
        poller(world.reactor),
        device(server, poller, world.unmapper, "bench", volume,
               world.reactor.adopt_listener(reactor::open_unix_listener(socket_path)), {},
               std::nullopt) {
    device.set_qos(kSettings, kBudget);
  }

  exports::Server server;
  vhost::QueuePoller poller;
  vhost::Export device;
  vhost::FrontEnd guest{1, 128};
};

// A client core with one volume.
class Client final : private client::VolumeObserver, private exports::Volume {
 public:
  Client(World& world, std::uint64_t volume_number)
      : world_(world),
        engine_(client::create_engine(network_,
                                      {.random_seed = volume_number, .preallocated_bytes = 0})),
        volume_(engine_->attach(make_lease(volume_number), {}, *this)) {}

  bool is_attached() const { return volume_->get_state() == client::VolumeState::kAttached; }

  void connect_guest() {
    const auto socket_path =
        std::filesystem::temp_directory_path() / ("keel-request-path-" + std::to_string(getpid()));
    exports::Volume& volume = *this;
    export_ =
        std::make_unique<VhostExport>(world_, engine_->get_core_scheduler(), volume, socket_path);
    std::atomic<bool> is_connected = false;
    const std::jthread thread([&] {
      export_->guest.connect(socket_path);
      is_connected = true;
    });
    while (!is_connected) {
      world_.reactor.run_once({});
      prepare_poll();
      poll();
      std::this_thread::yield();
    }
    std::filesystem::remove(socket_path);
    get_guest_queue().set_interrupts_enabled(false);
  }

  void start_request(Request& request) {
    has_new_request_ = true;
    if (!export_) {
      unsubmitted_request_ = &request;
      return;
    }
    get_guest_queue().submit(request);
    get_guest_queue().kick();
    world_.reactor.run_once({});
  }

  TimePoint get_next_deadline() const {
    if (has_new_request_ || world_.network_switch.has_input(network_.get_port()))
      return kImmediately;
    return engine_->get_next_deadline();
  }

  void prepare_poll() {
    has_new_request_ = false;
    world_.network_switch.deliver_packets(network_.get_port());
  }
  void poll() {
    if (Request* const request = std::exchange(unsubmitted_request_, nullptr))
      KEEL_ASSERT(volume_->submit(*request).is_ok());
    world_.network_switch.notify_reader();
    if (export_) export_->poller.poll(world_.now);
    if (engine_->poll(world_.now) && export_) export_->poller.poll(world_.now);
  }
  void finish_poll() {
    if (export_) get_guest_queue().run_completions();
  }

 private:
  vhost::DriverQueue& get_guest_queue() { return export_->guest.get_queues().front(); }

  void on_volume_change() override {}
  std::uint64_t get_size_bytes() const override { return kVolumeBytes; }
  bool is_read_only() const override { return false; }
  std::span<const Snapshot> get_base_snapshots() const override { return {}; }
  bool is_fenced() const override { return false; }
  Status submit(Request& request) override { return volume_->submit(request); }

  World& world_;
  MemoryNetwork network_{world_.network_switch};
  std::unique_ptr<client::Engine> engine_;
  std::unique_ptr<client::AttachedVolume> volume_;
  std::unique_ptr<VhostExport> export_;
  Request* unsubmitted_request_ = nullptr;
  bool has_new_request_ = false;
};

// Callgrind collects inside the function that bench/request-path names.
[[gnu::noinline]] void run_measured_poll(Client& client) { client.poll(); }
[[gnu::noinline]] void run_measured_poll(Node& node) { node.poll(); }

class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : options_(options),
        versions_(std::size_t{options.client_count} * kWrittenBlockCount),
        eviction_buffer_(options.eviction_bytes) {
    for (std::uint32_t index = 0; index < kNodeCount; ++index) nodes_.emplace_back(world_, index);
    for (std::uint32_t index = 0; index < options.client_count; ++index) {
      Client& client = clients_.emplace_back(world_, index + 1);
      run_until(client, [&] { return client.is_attached(); });
      if (options.uses_vhost) client.connect_guest();
    }
    for (std::size_t index = 0; index < versions_.size(); ++index)
      run_request(index % clients_.size(), index / clients_.size(), Operation::kWrite);
  }

  nlohmann::json measure_requests() {
    for (std::size_t count = 0; count < 500 + 10 * clients_.size(); ++count) run_random_request();
    is_measuring_ = true;
    world_.network_switch.packet_count = 0;
    for (std::uint32_t count = 0; count < options_.request_count; ++count) {
      for (std::size_t offset = 0; offset < eviction_buffer_.size(); offset += kCacheLineBytes)
        ++eviction_buffer_[offset];
      const bool is_read = run_random_request() == Operation::kRead;
      for (Meter* meter : {&client_meter_, &shard_meter_})
        (is_read ? meter->read_times : meter->write_times)
            .push_back(std::exchange(meter->time, {}));
    }
    return {{"client", summarize_meter(client_meter_)},
            {"shards", summarize_meter(shard_meter_)},
            {"packet_count", 1.0 * world_.network_switch.packet_count / options_.request_count},
            {"idle_client_poll_ns", measure_idle_poll(clients_.front())},
            {"idle_shard_poll_ns", measure_idle_poll(nodes_.front())}};
  }

 private:
  struct CheckedRequest final : Request {
    void on_completion(Status status) override {
      KEEL_ASSERT(status.is_ok());
      is_complete = true;
    }
    bool is_complete = false;
  };

  Operation run_random_request() {
    const std::size_t client_index = random_() % clients_.size();
    const std::size_t block_index = random_() % kWrittenBlockCount;
    const auto operation =
        random_() % 100 < options_.read_percent ? Operation::kRead : Operation::kWrite;
    run_request(client_index, block_index, operation);
    return operation;
  }

  // Each word of a block holds the number of the request that last wrote it.
  void run_request(std::size_t client_index, std::size_t block_index, Operation operation) {
    std::uint64_t& version = versions_[client_index * kWrittenBlockCount + block_index];
    if (operation == Operation::kWrite) version = ++write_count_;
    block_.fill(operation == Operation::kWrite ? version : 0);
    CheckedRequest request;
    request.operation = operation;
    request.offset_bytes = block_index * kBlockBytes;
    request.length_bytes = kBlockBytes;
    request.data = reinterpret_cast<std::byte*>(block_.data());
    clients_[client_index].start_request(request);
    run_until(clients_[client_index], [&] { return request.is_complete; });
    KEEL_ASSERT(std::ranges::count(block_, version) == std::ssize(block_));
  }

  // A core polls only if it has work. The other clients' timers wait for their next request.
  void run_until(Client& client, const auto& is_done) {
    while (!is_done()) {
      run_due_polls(client, client_meter_);
      world_.now += kNetworkDelay;
      for (Node& node : nodes_) run_due_polls(node, shard_meter_);
      world_.now += kNetworkDelay;
    }
  }

  void run_due_polls(auto& core, Meter& meter) {
    while (core.get_next_deadline() <= world_.now) {
      core.prepare_poll();
      if (is_measuring_) {
        const TimePoint start_time = BootClock::now();
        run_measured_poll(core);
        meter.time += BootClock::now() - start_time;
        ++meter.poll_count;
      } else {
        core.poll();
      }
      core.finish_poll();
    }
  }

  static double measure_idle_poll(auto& core) {
    constexpr int kPollCount = 10'000;
    core.prepare_poll();
    const TimePoint start_time = BootClock::now();
    for (int count = 0; count < kPollCount; ++count) core.poll();
    return (BootClock::now() - start_time) / 1.0ns / kPollCount;
  }

  static double get_median_us(std::vector<Duration>& times) {
    std::ranges::sort(times);
    return times.empty() ? 0 : times[times.size() / 2] / 1.0us;
  }

  nlohmann::json summarize_meter(Meter& meter) const {
    const Duration total_time =
        std::reduce(meter.read_times.begin(), meter.read_times.end(),
                    std::reduce(meter.write_times.begin(), meter.write_times.end()));
    return {{"median_read_us", get_median_us(meter.read_times)},
            {"median_write_us", get_median_us(meter.write_times)},
            {"mean_us", total_time / 1.0us / options_.request_count},
            {"poll_count", 1.0 * meter.poll_count / options_.request_count}};
  }

  const Options options_;
  World world_;
  std::deque<Node> nodes_;
  std::deque<Client> clients_;
  std::vector<std::uint64_t> versions_;
  std::uint64_t write_count_ = 0;
  alignas(kBlockBytes) std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)> block_{};
  std::vector<std::uint8_t> eviction_buffer_;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must be comparable.
  bool is_measuring_ = false;
  Meter client_meter_;
  Meter shard_meter_;
};

}  // namespace
}  // namespace keel::request_path

// Valgrind 3.19 lacks this system call. Only the idle thread of the Unmapper blocks in it.
extern "C" int epoll_pwait2(int descriptor, epoll_event* events, int event_count_max,
                            const timespec* timeout, const sigset_t* /*signal_mask*/) {
  const bool is_zero = timeout != nullptr && timeout->tv_sec == 0 && timeout->tv_nsec == 0;
  return epoll_wait(descriptor, events, event_count_max, is_zero ? 0 : 100);
}

int main(int argument_count, char** arguments) try {
  keel::request_path::Options options;
  CLI::App app{"Measures the CPU time of lone 4 KiB requests"};
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 4000));
  app.add_option("--read-percent", options.read_percent)->check(CLI::Range(0, 100));
  app.add_option("--requests", options.request_count)->check(CLI::PositiveNumber);
  app.add_option("--evict-bytes", options.eviction_bytes, "Written before each request");
  app.add_flag("--vhost", options.uses_vhost, "Submit through a vhost-user-blk export");
  CLI11_PARSE(app, argument_count, arguments);
  std::cout << keel::request_path::Benchmark{options}.measure_requests() << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
