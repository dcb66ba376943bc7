#include "tools/bench/multi_client_transport.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <deque>
#include <random>

#include "common/reactor/thread.h"
#include "keel/client.h"
#include "tools/bench/notifying_network.h"

namespace keel::bench {
namespace {

constexpr unsigned kEnginesPerPollMax = 16;
// A new grant gives an engine work without a socket event.
constexpr Duration kPollIntervalMax = 200ms;
constexpr std::size_t kConcurrentDetachCountMax = 32;

// Since Linux 6.16, a process has a few futex hash buckets for each CPU, and with thousands of
// waiting threads, every wake-up searches a long list. Earlier kernels refuse the call.
void enlarge_futex_hash() {
  constexpr int kPrFutexHash = 78;
  constexpr unsigned long kSetSlots = 1;
  prctl(kPrFutexHash, kSetSlots, 1UL << 14, 0UL, 0UL);
}

}  // namespace

class MultiClientTransport::Host {
 public:
  Host(MultiClientTransport& owner, const api::ControlClientOptions& control_options,
       Duration ping_timeout, const Group& group)
      : timers_(owner.timers_),
        timer_([this] { poll_engine(); }),
        network_(owner.reactor_, [this] { request_poll(); }),
        falsifies_counters_(group.falsifies_counters),
        engine_(client::create_engine(network_,
                                      {.random_seed = std::random_device{}(),
                                       .preallocated_bytes = 0,
                                       .ping_timeout = ping_timeout,
                                       .skips_backoff = group.skips_backoff,
                                       .edit_request = std::bind_front(&Host::edit_header, this)})),
        control_client_(control_options) {}
  ~Host() { control_client_.cancel_calls(); }

  void attach_volume(reactor::Reactor& reactor, const VolumePlan& plan) {
    if (volumes_.empty()) holder_ = plan.cluster_name;
    const wire::Lease lease =
        control_client_.attach_volume({.volume_name = plan.cluster_name, .holder = holder_});
    volumes_.emplace_back(
        lease_manager_, reactor, *engine_, lease,
        client::VolumeOptions{.bounds_latency = true, .skips_pacing = plan.group->skips_pacing});
    request_poll();
  }
  std::deque<leases::HeldVolume>& get_volumes() { return volumes_; }
  void request_poll() { timers_.schedule(timer_, timers_.get_time()); }
  void count_sent_blocks(SlidingWindow& window) { sent_half_blocks_ = &window; }

  Counters read_counters() const {
    const rpc::Statistics& network = engine_->get_network_statistics();
    Counters counters{{"sent_packet_count", network.sent_packet_count},
                      {"received_packet_count", network.received_packet_count},
                      {"lost_packet_count", network.lost_packet_count},
                      {"replayed_packet_count", network.replayed_packet_count},
                      {"probe_count", network.probe_count},
                      {"path_sample_count", network.path_sample_count},
                      {"long_path_sample_count", network.long_path_sample_count},
                      {"base_round_trip_sum_us", network.base_round_trip_sum_us},
                      {"typical_round_trip_sum_us", network.typical_round_trip_sum_us},
                      {"handshake_count", network.handshake_count}};
    for (const leases::HeldVolume& volume : volumes_) {
      const client::HolderStatistics statistics = volume.get_statistics();
      add_counters(counters, get_volume_counters(statistics));
      counters["hedged_read_count"] += statistics.hedged_read_count;
      counters["bypass_count"] += statistics.bypass_count;
    }
    return counters;
  }

 private:
  void edit_header(wire::FrameHeader& header) const {
    if (falsifies_counters_) header.counters = {};
    if (sent_half_blocks_ == nullptr || (header.flags & wire::kFlagWholeBlocks) == 0) return;
    const bool is_write = header.type == wire::MessageType::kAppend;
    sent_half_blocks_->record_completion(BootClock::now(), header.credit * (is_write ? 1 : 2));
  }

  void poll_engine() {
    const TimePoint now = BootClock::now();
    engine_->poll(now);
    timers_.schedule(timer_, std::clamp(engine_->get_next_deadline(), now, now + kPollIntervalMax));
  }

  std::string holder_;
  TimerQueue& timers_;
  Timer timer_;
  NotifyingNetwork network_;
  bool falsifies_counters_;
  SlidingWindow* sent_half_blocks_ = nullptr;
  std::unique_ptr<client::Engine> engine_;
  api::ControlClient control_client_;
  leases::LeaseManager lease_manager_{control_client_};
  std::deque<leases::HeldVolume> volumes_;
};

MultiClientTransport::MultiClientTransport(const api::ControlClientOptions& control_options,
                                           Duration ping_timeout,
                                           std::span<const unsigned> background_cpus,
                                           bool is_spinning,
                                           std::span<const VolumePlan* const> volumes,
                                           std::size_t client_count)
    : reactor_({.is_spinning = is_spinning}) {
  enlarge_futex_hash();
  reactor_.add_poller(*this);
  const std::vector<unsigned> worker_cpus = reactor::get_allowed_cpus();
  reactor::set_allowed_cpus(background_cpus);  // The clients' threads inherit them.
  while (hosts_.size() < std::min(client_count, volumes.size())) {
    const std::size_t first_index = hosts_.size();
    Host& host = *hosts_.emplace_back(
        std::make_unique<Host>(*this, control_options, ping_timeout, *volumes[first_index]->group));
    for (std::size_t index = first_index; index < volumes.size(); index += client_count) {
      host.attach_volume(reactor_, *volumes[index]);
      while (reactor_.run_once(0ns)) {
      }
    }
  }
  reactor::set_allowed_cpus(worker_cpus);
}

MultiClientTransport::~MultiClientTransport() {
  while (!hosts_.empty()) {
    const std::size_t batch_size = std::min(hosts_.size(), kConcurrentDetachCountMax);
    std::size_t pending_count = 0;
    const auto on_detached = [&](const std::optional<Error>& error) {
      if (error) fmt::print(stderr, "warning: {}\n", error->what());
      --pending_count;
    };
    for (const auto& host : std::span{hosts_}.last(batch_size)) {
      pending_count += host->get_volumes().size();
      for (leases::HeldVolume& volume : host->get_volumes()) {
        volume.start_detach(Volume::kDetachTimeout, on_detached);
      }
      host->request_poll();
    }
    while (pending_count > 0) poll(kPollIntervalMax);
    hosts_.resize(hosts_.size() - batch_size);
  }
}

Status MultiClientTransport::submit(std::size_t volume_index, Request& request) {
  get_host(volume_index).request_poll();
  return get_volume(volume_index).submit(request);
}

void MultiClientTransport::count_sent_blocks(std::size_t volume_index, SlidingWindow& window) {
  // A frame does not name its volume.
  if (Host& host = get_host(volume_index); host.get_volumes().size() == 1)
    host.count_sent_blocks(window);
}

std::uint64_t MultiClientTransport::get_failover_count(std::size_t volume_index) const {
  return get_volume(volume_index).get_statistics().failover_count;
}

Counters MultiClientTransport::read_counters() const {
  Counters counters;
  for (const auto& host : hosts_) add_counters(counters, host->read_counters());
  return counters;
}

leases::HeldVolume& MultiClientTransport::get_volume(std::size_t volume_index) const {
  return get_host(volume_index).get_volumes()[volume_index / hosts_.size()];
}

bool MultiClientTransport::poll(TimePoint now) {
  timers_.set_time(now);
  return timers_.run_due_timers(kEnginesPerPollMax);
}

}  // namespace keel::bench
