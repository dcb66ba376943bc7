#include "node/cpu_calibration.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <deque>
#include <random>

#include "common/base/thread_time.h"
#include "data_plane/client/engine.h"
#include "data_plane/media/ram_device.h"
#include "data_plane/shard/shard.h"
#include "keel/status.h"
#include "node/random.h"

namespace keel::node {
namespace {

// Much of the cost is per packet. journal/capacity-calibration.md has other depths.
constexpr std::uint32_t kClientCount = 6;
constexpr std::uint32_t kQueueDepth = 4;
constexpr unsigned kRoundCount = 25;
constexpr std::uint64_t kVolumeChunkCount = 16;
constexpr std::uint64_t kStoreBytes = std::uint64_t{32} << 20;
constexpr Duration kTimeout = 60s;

// Holds all three members of each stripe.
class ScratchShard {
 public:
  ScratchShard() : file_(memfd_create("keel-calibration", MFD_CLOEXEC)) {
    if (!file_.is_valid() || ftruncate(file_.get(), kStoreBytes) != 0)
      reactor::throw_system_error("create", "a store in memory for the calibration");
    device_ = media::open_ram_device(reactor_,
                                     {fmt::format("/proc/self/fd/{}", file_.get()), kStoreBytes});
    store_ = store::open_store(*device_, buffer_pool_,
                               {.new_store_id = StoreId{1}, .log_bytes = kStoreBytes / 8});
    reactor_.add_poller(*device_);
    reactor_.add_poller(*store_);
    while (store_->get_status() == store::StoreStatus::kOpening) reactor_.run_once(1ms);
    reactor_.remove_poller(*store_);
    reactor::TcpListener listener = reactor_.listen_tcp(parse_endpoint("127.0.0.1:0"));
    endpoint_ = listener.endpoint;
    const qos::CostModel::Line cost{.per_request = 1us, .per_block = 1us};
    shard_ = shard::create_shard(std::move(listener.listener), reactor_, *store_, buffer_pool_,
                                 {.node_key = node_key_,
                                  .cost_model = media::build_cost_model({cost, cost}, {}, {}),
                                  .slow_media_threshold = kTimeout});
    reactor_.add_poller(*shard_);
  }

  wire::Lease make_lease(VolumeId volume_id) const {
    wire::StripeGrant grant{
        .capability = {.volume_id = volume_id,
                       .issued_revision = Revision{1},
                       .lease_epoch = LeaseEpoch{1},
                       .stripe_count = 1,
                       .volume_block_count = kVolumeChunkCount * kChunkBlockCount}};
    for (const std::uint32_t slot : kTwoCopies.get_members()) {
      grant.capability.members[slot] = {generate_random<MemberId>(), store_->get_store_id()};
      grant.endpoints[slot] = endpoint_;
    }
    grant.member_signatures.fill(wire::sign_capability(node_key_, grant.capability));
    return {volume_id,
            LeaseEpoch{1},
            kVolumeChunkCount * kChunkBytes,
            generate_random<wire::VolumeKey>(),
            false,
            {grant}};
  }

  // Returns the CPU time of the iterations that found work.
  Duration run_until_idle() {
    const Duration start_time = get_thread_time();
    if (!reactor_.run_once(0s)) return {};
    while (reactor_.run_once(0s)) {
    }
    return get_thread_time() - start_time;
  }

 private:
  const wire::NodeKey node_key_ = generate_random<wire::NodeKey>();
  reactor::Reactor reactor_;
  reactor::FileDescriptor file_;
  BufferPool buffer_pool_;
  std::unique_ptr<io::Device> device_;
  std::unique_ptr<store::Store> store_;
  Endpoint endpoint_;
  std::unique_ptr<shard::Shard> shard_;
};

struct Probe final : Request {
  void on_completion(Status status) override { code = status.code; }
  bool is_complete() const { return code.has_value(); }

  std::optional<StatusCode> code;
};

class Calibration final : private client::VolumeObserver {
 public:
  Calibration() {
    for (std::uint64_t number = 1; number <= kClientCount; ++number) {
      client::Engine& engine = *engines_.emplace_back(
          client::create_engine(reactor_, {.preallocated_bytes = 0, .ping_timeout = kTimeout}));
      reactor_.add_poller(engine);
      volumes_.push_back(engine.attach(shard_.make_lease(VolumeId{number}), {}, *this));
    }
    run_round(Operation::kWrite, kChunkBlockCount, kVolumeChunkCount);
  }

  qos::CostModel::Line measure_operation(Operation operation) {
    const Duration block_cost = measure_request(operation, 1, kQueueDepth);
    const Duration chunk_cost = measure_request(operation, kChunkBlockCount, 2);
    const Duration per_block =
        std::clamp((chunk_cost - block_cost) / (kChunkBlockCount - 1), Duration{1}, block_cost);
    return {.per_request = block_cost - per_block, .per_block = per_block};
  }

  Duration measure_client_write() {
    return measure_median(&RoundTimes::clients, Operation::kWrite, 1, kQueueDepth);
  }

 private:
  struct RoundTimes {
    Duration shard{};
    Duration clients{};
  };

  void on_volume_change() override {}

  Duration measure_request(Operation operation, std::uint32_t block_count, std::uint32_t depth) {
    const std::uint32_t copy_count = operation == Operation::kWrite ? 2 : 1;
    return std::max(measure_median(&RoundTimes::shard, operation, block_count, depth) / copy_count,
                    Duration{1});
  }

  // The median round is not affected by interrupts and migrations.
  Duration measure_median(Duration RoundTimes::*side, Operation operation,
                          std::uint32_t block_count, std::uint32_t depth) {
    std::array<Duration, kRoundCount> times;
    for (Duration& time : times) time = run_round(operation, block_count, depth).*side;
    std::ranges::sort(times);
    return std::max(times[kRoundCount / 2] / (kClientCount * depth), Duration{1});
  }

  // Sends `depth` requests to distinct offsets of each volume, and returns the CPU times.
  RoundTimes run_round(Operation operation, std::uint32_t block_count, std::uint32_t depth) {
    const Duration start_time = get_thread_time();
    probes_.clear();
    const std::uint64_t choice_count = kVolumeChunkCount * kChunkBlockCount / block_count / depth;
    for (const auto& volume : volumes_) {
      for (std::uint32_t index = 0; index < depth; ++index) {
        Probe& probe = probes_.emplace_back();
        probe.operation = operation;
        probe.length_bytes = std::uint64_t{block_count} * kBlockBytes;
        probe.offset_bytes = (index * choice_count + random_() % choice_count) * probe.length_bytes;
        probe.data = data_.data();
        if (const Status status = volume->submit(probe); !status.is_ok()) probe.code = status.code;
      }
    }
    Duration shard_time{};
    for (const Duration deadline = get_thread_time() + kTimeout;
         !std::ranges::all_of(probes_, &Probe::is_complete);) {
      while (reactor_.run_once(0s)) {
      }
      shard_time += shard_.run_until_idle();
      if (get_thread_time() > deadline) {
        throw Error(StatusCode::kInternal,
                    "the requests of the CPU calibration timed out; check that 127.0.0.1 "
                    "accepts TCP connections");
      }
    }
    for (const Probe& probe : probes_) {
      if (probe.code == StatusCode::kOk) continue;
      throw Error(
          StatusCode::kInternal,
          fmt::format("a request of the CPU calibration failed with {}", to_string(*probe.code)));
    }
    return {.shard = shard_time, .clients = get_thread_time() - start_time - shard_time};
  }

  ScratchShard shard_;
  reactor::Reactor reactor_;
  std::minstd_rand random_;
  std::vector<std::byte> data_{kChunkBytes, std::byte{1}};
  std::deque<Probe> probes_;
  std::vector<std::unique_ptr<client::Engine>> engines_;
  std::vector<std::unique_ptr<client::AttachedVolume>> volumes_;
};

}  // namespace

media::CpuCosts measure_cpu_costs() {
  Calibration calibration;
  return {calibration.measure_operation(Operation::kRead),
          calibration.measure_operation(Operation::kWrite)};
}

Duration measure_client_write_cost() { return Calibration{}.measure_client_write(); }

}  // namespace keel::node
