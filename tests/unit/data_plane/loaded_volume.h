#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "data_plane/client/engine.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::data_plane_test {

struct Load {
  double rate_iops = 0;  // Of Poisson arrivals, beside
  int depth = 0;         // this many requests in a closed loop, which must not get kBusy.
  double read_share = 0;
  std::uint64_t request_bytes = kBlockBytes;
  std::optional<std::uint32_t> stripe_index;  // If set, all requests go to this stripe.
};

struct LoadedVolumeOptions {
  client::VolumeOptions volume;
  std::uint64_t working_set_bytes = 6 << 20;
  simulation::HostId host = kClientHost;
  bool is_sparse = false;  // Each chunk of the working set is in a map leaf of its own.
};

// A volume of three stripes on a client core of its own, which sends uniform random requests.
class LoadedVolume final : private client::VolumeObserver, private io::Poller {
 public:
  struct Result {
    std::vector<Duration> read_latencies;
    std::vector<Duration> write_latencies;
  };

  // Writes the whole working set.
  LoadedVolume(TestCluster& cluster, VolumeId volume_id, const qos::Settings& settings,
               Duration p99_budget, const LoadedVolumeOptions& options = {})
      : loop_(cluster.loop),
        random_(to_integer(volume_id)),
        options_(options),
        process_(cluster.loop),
        interface_(cluster.network, options.host),
        engine_(client::create_engine(interface_, {.preallocated_bytes = 0})),
        volume_(
            engine_->attach(make_lease(volume_id, settings, p99_budget), options.volume, *this)) {
    process_.add_poller(interface_);
    process_.add_poller(*this);
    process_.add_poller(*engine_);
    for (std::uint64_t offset = 0; offset < options.working_set_bytes; offset += kChunkBytes) {
      submit_request(Operation::kWrite, offset, kChunkBytes);
      EXPECT_TRUE(loop_.run_until([&] { return outstanding_count_ == 0; }, 10s));
    }
  }

  void set_load(const Load& load) {
    load_ = load;
    arrival_time_ = load.rate_iops > 0 ? loop_.get_time() : kNever;
  }
  client::AttachedVolume& get_volume() { return *volume_; }
  // The requests that were due during a pause arrive together after it.
  void set_paused(bool is_paused) { process_.set_paused(is_paused); }
  // Returns the requests that have completed since the last call.
  Result take_result() { return std::exchange(result_, {}); }

 private:
  struct TimedRequest final : Request {
    void on_completion(Status status) override {
      EXPECT_TRUE(status.is_ok());
      Result& result = owner->result_;
      (operation == Operation::kRead ? result.read_latencies : result.write_latencies)
          .push_back(owner->loop_.get_time() - submission_time);
      --owner->outstanding_count_;
      owner->free_requests_.push_back(this);
    }

    LoadedVolume* owner = nullptr;
    TimePoint submission_time;
  };

  static wire::Lease make_lease(VolumeId volume_id, const qos::Settings& settings,
                                Duration p99_budget) {
    wire::Lease lease = TestCluster::make_lease(3, settings, LeaseEpoch{1}, volume_id);
    for (wire::StripeGrant& grant : lease.stripes) grant.p99_budget_us = p99_budget / 1us;
    return lease;
  }

  bool poll(TimePoint now) override {
    const bool has_work = get_next_deadline() <= now;
    while (get_next_deadline() <= now) {
      if (arrival_time_ <= now) {
        const double uniform = random_.draw_between(1, 1'000'000) / 1e6;
        arrival_time_ += std::chrono::round<Duration>(-std::log(uniform) * 1s / load_.rate_iops);
      }
      const std::uint64_t index =
          random_.draw_below(options_.working_set_bytes / load_.request_bytes);
      std::uint64_t offset = index * load_.request_bytes;
      if (load_.stripe_index)
        offset = offset - offset / kChunkBytes % 3 * kChunkBytes +
                 std::uint64_t{*load_.stripe_index} * kChunkBytes;
      submit_request(random_.draw_chance(load_.read_share) ? Operation::kRead : Operation::kWrite,
                     offset, load_.request_bytes);
    }
    return has_work;
  }

  TimePoint get_next_deadline() const override {
    return outstanding_count_ < load_.depth ? kImmediately : arrival_time_;
  }

  void submit_request(Operation operation, std::uint64_t offset_bytes, std::uint64_t length_bytes) {
    if (free_requests_.empty()) free_requests_.push_back(&requests_.emplace_back());
    TimedRequest& request = *free_requests_.back();
    free_requests_.pop_back();
    request.owner = this;
    request.submission_time = loop_.get_time();
    request.operation = operation;
    constexpr std::uint64_t kRowBytes = 3 * kChunkBytes;
    request.offset_bytes =
        offset_bytes + (options_.is_sparse ? offset_bytes / kRowBytes * 15 * kRowBytes : 0);
    request.length_bytes = length_bytes;
    request.data = (operation == Operation::kRead ? read_bytes_ : written_bytes_).data();
    const Status status = volume_->submit(request);
    if (status.code == StatusCode::kBusy && options_.volume.bounds_latency) {
      free_requests_.push_back(&request);
      return;
    }
    ++outstanding_count_;
    EXPECT_TRUE(status.is_ok());
  }

  void on_volume_change() override {}

  simulation::EventLoop& loop_;
  simulation::Random random_;
  LoadedVolumeOptions options_;
  Load load_;
  TimePoint arrival_time_ = kNever;
  Result result_;
  int outstanding_count_ = 0;
  std::vector<std::byte> read_bytes_{kChunkBytes};
  std::vector<std::byte> written_bytes_{kChunkBytes};
  std::deque<TimedRequest> requests_;
  std::vector<TimedRequest*> free_requests_;
  simulation::Process process_;
  simulation::NetworkInterface interface_;
  std::unique_ptr<client::Engine> engine_;
  std::unique_ptr<client::AttachedVolume> volume_;
};

// Returns the `nvme` profile at 1 / `factor` of its speed, which takes fewer requests to saturate.
inline media::DeviceProfile make_slow_profile(int factor) {
  media::DeviceProfile profile = media::kNvmeProfile;
  profile.read_latency *= factor;
  profile.write_latency *= factor;
  profile.bytes_per_second /= factor;
  return profile;
}

inline Duration get_quantile(std::vector<Duration> latencies, double quantile) {
  if (latencies.empty()) return {};
  const auto position = latencies.begin() + std::lround(quantile * (latencies.size() - 1));
  std::ranges::nth_element(latencies, position);
  return *position;
}

}  // namespace keel::data_plane_test
