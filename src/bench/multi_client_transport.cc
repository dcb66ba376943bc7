#include "bench/multi_client_transport.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <random>

#include "bench/frame_filter.h"
#include "bench/notifying_network.h"
#include "keel/client.h"
#include "reactor/thread.h"
#include "runtime/lease_manager.h"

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
  Host(MultiClientTransport& owner, const control::ControlClientOptions& control_options,
       const VolumePlan& plan)
      : timers_(owner.timers_),
        timer_([this] { poll_engine(); }),
        network_(owner.reactor_, [this] { request_poll(); }),
        falsifies_counters_(plan.group->falsifies_counters),
        filter_(network_, [this](wire::FrameHeader& header) { edit_header(header); }),
        engine_(client::create_engine(filter_, {.random_seed = std::random_device{}(),
                                                .preallocated_bytes = 0,
                                                .skips_backoff = plan.group->skips_backoff})),
        control_client_(control_options),
        volume_(lease_manager_, owner.reactor_, *engine_,
                control_client_.attach_volume(
                    {.volume_name = plan.cluster_name, .holder = plan.get_name()}),
                {.skips_pacing = plan.group->skips_pacing}) {
    request_poll();
  }
  ~Host() { control_client_.cancel_calls(); }

  runtime::HeldVolume& get_volume() { return volume_; }
  void request_poll() { timers_.schedule(timer_, timers_.get_time()); }
  void count_sent_blocks(SlidingWindow& window) { sent_half_blocks_ = &window; }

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

  TimerQueue& timers_;
  Timer timer_;
  NotifyingNetwork network_;
  bool falsifies_counters_;
  SlidingWindow* sent_half_blocks_ = nullptr;
  FrameFilter filter_;
  std::unique_ptr<client::Engine> engine_;
  control::ControlClient control_client_;
  runtime::LeaseManager lease_manager_{control_client_};
  runtime::HeldVolume volume_;
};

MultiClientTransport::MultiClientTransport(const control::ControlClientOptions& control_options,
                                           std::span<const unsigned> background_cpus,
                                           bool is_spinning,
                                           std::span<const VolumePlan* const> volumes)
    : reactor_({.is_spinning = is_spinning}) {
  enlarge_futex_hash();
  reactor_.add_poller(*this);
  const std::vector<unsigned> worker_cpus = reactor::get_allowed_cpus();
  reactor::set_allowed_cpus(background_cpus);  // The clients' threads inherit them.
  for (const VolumePlan* volume : volumes) {
    hosts_.push_back(std::make_unique<Host>(*this, control_options, *volume));
  }
  reactor::set_allowed_cpus(worker_cpus);
}

MultiClientTransport::~MultiClientTransport() {
  while (!hosts_.empty()) {
    const std::size_t batch_size = std::min(hosts_.size(), kConcurrentDetachCountMax);
    std::size_t detached_count = 0;
    for (const auto& host : std::span{hosts_}.last(batch_size)) {
      host->get_volume().start_detach(Volume::kDetachTimeout,
                                      [&](const std::optional<Error>& error) {
                                        if (error)
                                          fmt::print(stderr, "warning: {}\n", error->what());
                                        ++detached_count;
                                      });
      host->request_poll();
    }
    while (detached_count < batch_size) poll(kPollIntervalMax);
    hosts_.resize(hosts_.size() - batch_size);
  }
}

Status MultiClientTransport::submit(std::size_t volume_index, Request& request) {
  hosts_[volume_index]->request_poll();
  return hosts_[volume_index]->get_volume().submit(request);
}

void MultiClientTransport::count_sent_blocks(std::size_t volume_index, SlidingWindow& window) {
  hosts_[volume_index]->count_sent_blocks(window);
}

std::uint64_t MultiClientTransport::get_failover_count(std::size_t volume_index) const {
  return hosts_[volume_index]->get_volume().get_statistics().failover_count;
}

bool MultiClientTransport::poll(TimePoint now) {
  timers_.set_time(now);
  return timers_.run_due_timers(kEnginesPerPollMax);
}

}  // namespace keel::bench
