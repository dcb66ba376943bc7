#pragma once

#include <array>
#include <random>

#include "common/base/geometry.h"
#include "data_plane/media/device_wrapper.h"
#include "data_plane/qos/cost_model.h"

namespace keel::media {

// Finds out whether a device has become several times slower than its calibration, in reads or in
// writes. Load does not count, and neither does a stall of the polling thread. See
// journal/slow-devices.md.
class MonitoredDevice final : public DeviceWrapper {
 public:
  // `model` has the costs of `device` alone. Without any, the device is never slow.
  MonitoredDevice(std::unique_ptr<io::Device> device, const qos::CostModel& model);
  ~MonitoredDevice() override { close_device(); }

  // It changes after at least 5 s.
  bool is_slow() const { return samplers_[0].is_slow || samplers_[1].is_slow; }

  void submit(io::DeviceRequest& request) override;
  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  // Times one request at a time, which it represents to the device.
  struct Sampler final : io::DeviceRequest {
    void on_completion(bool is_success) override;

    io::DeviceRequest* original = nullptr;
    TimePoint next_sample_time;
    TimePoint start_time = kNever;
    // The calibrated times of the requests that were submitted since `original`, and of their
    // blocks.
    Duration request_cost{};
    Duration block_cost{};
    bool is_late = false;
    int late_score = 0;
    bool is_slow = false;
  };

  struct Probe final : io::DeviceRequest {
    void on_completion(bool /*is_success*/) override {}

    alignas(kBlockBytes) std::array<std::byte, kBlockBytes> block{};
    MutableBytes segment{block};
  };

  TimePoint get_late_time(const Sampler& sampler) const;
  TimePoint get_probe_time() const;

  const qos::CostModel model_;
  std::array<Sampler, 2> samplers_;  // Of reads and of writes.
  const std::unique_ptr<Probe> probe_ = std::make_unique<Probe>();
  std::mt19937_64 random_;
  TimePoint now_;
};

}  // namespace keel::media
