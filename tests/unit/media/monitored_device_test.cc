#include "data_plane/media/monitored_device.h"

#include <gtest/gtest.h>

#include <deque>

#include "data_plane/media/calibration.h"
#include "unit/media/instant_device.h"
#include "unit/media/test_request.h"

namespace keel::media {
namespace {

// Passes requests to one of two profiles.
struct SwitchedDevice final : InstantDevice {
  void submit(io::DeviceRequest& request) override { devices[is_degraded]->submit(request); }
  bool poll(TimePoint now) override {
    for (const auto& device : devices) device->poll(now);
    return false;
  }
  TimePoint get_next_deadline() const override {
    return std::min(devices[0]->get_next_deadline(), devices[1]->get_next_deadline());
  }

  std::array<std::unique_ptr<io::Device>, 2> devices;
  bool is_degraded = false;
};

class MonitoredDeviceTest : public testing::Test {
 protected:
  // `profile` is calibrated, and `degraded_profile` applies while `switched->is_degraded`.
  void open_device(const DeviceProfile& profile, const DeviceProfile& degraded_profile) {
    auto inner = std::make_unique<SwitchedDevice>();
    inner->devices = {apply_profile(std::make_unique<InstantDevice>(), profile),
                      apply_profile(std::make_unique<InstantDevice>(), degraded_profile)};
    switched = inner.get();
    const std::array layers{measure_profile(profile)};
    device.emplace(std::move(inner), build_cost_model({}, layers, {}));
  }

  void add_requests(unsigned count, bool is_write, std::uint32_t block_count) {
    while (count-- > 0)
      device->submit(requests.emplace_back(pool, is_write, count * kChunkBlockCount, block_count));
  }

  // Polls at most every `poll_interval`. Returns whether the device was ever slow.
  bool run_for(Duration duration, Duration poll_interval = 100us) {
    bool was_slow = false;
    for (const TimePoint end = now + duration; now < end;) {
      device->poll(now);
      for (TestRequest& request : requests)
        if (is_loaded && std::exchange(request.result, std::nullopt)) device->submit(request);
      was_slow |= device->is_slow();
      now = std::max(now + poll_interval, std::min(device->get_next_deadline(), end));
    }
    return was_slow;
  }

  BufferPool pool;
  std::deque<TestRequest> requests;
  std::optional<MonitoredDevice> device;
  SwitchedDevice* switched = nullptr;
  bool is_loaded = true;
  TimePoint now{1s};
};

constexpr DeviceProfile kProfile{.read_latency = 800us,
                                 .write_latency = 800us,
                                 .channel_count = 4,
                                 .bytes_per_second = 200'000'000};

TEST_F(MonitoredDeviceTest, ThrottledDeviceIsSlowUntilProbesShowItsRecovery) {
  DeviceProfile throttled = kProfile;
  throttled.throttle_delay = 0s;
  open_device(kProfile, throttled);
  add_requests(8, /*is_write=*/false, 1);
  EXPECT_FALSE(run_for(6s));
  switched->is_degraded = true;
  EXPECT_FALSE(run_for(4s));
  EXPECT_TRUE(run_for(2s));
  is_loaded = false;
  run_for(1min);
  EXPECT_TRUE(device->is_slow());
  switched->is_degraded = false;
  run_for(6s);
  EXPECT_FALSE(device->is_slow());
  EXPECT_EQ(device->get_next_deadline(), kNever);
}

TEST_F(MonitoredDeviceTest, SlowWritesCountBesideOnTimeReads) {
  DeviceProfile degraded = kProfile;
  degraded.write_latency *= 50;
  open_device(kProfile, degraded);
  switched->is_degraded = true;
  add_requests(1, /*is_write=*/true, 1);
  add_requests(1, /*is_write=*/false, 1);
  EXPECT_TRUE(run_for(8s));
}

TEST_F(MonitoredDeviceTest, LongQueueAndStalledThreadAreNotBlamedOnTheDevice) {
  open_device(kProfile, kProfile);
  add_requests(1, /*is_write=*/false, 1);
  EXPECT_FALSE(run_for(10s, 20ms));
  add_requests(50, /*is_write=*/true, 1);
  EXPECT_FALSE(run_for(10s));
}

TEST_F(MonitoredDeviceTest, GarbageCollectionBesideAnImportIsNotAFault) {
  DeviceProfile profile = kNvmeProfile;
  profile.flash = {.slowdown_delay = 1s};
  open_device(profile, profile);
  add_requests(4, /*is_write=*/true, kChunkBlockCount);
  add_requests(4, /*is_write=*/false, 1);
  EXPECT_FALSE(run_for(10s));
}

}  // namespace
}  // namespace keel::media
