#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/io/device.h"
#include "simulation/world/disk_image.h"
#include "simulation/world/random.h"

namespace keel::simulation {

struct DeviceOptions {
  LatencyModel latency;
  // The device grows by at most this much per latency.
  std::uint64_t growth_step_bytes = std::uint64_t{1} << 20;
  // Transient errors. A failed write is torn as by a power loss.
  double read_error_probability = 0;
  double write_error_probability = 0;
  std::uint64_t readable_bytes = UINT64_MAX;  // Reads beyond this offset fail.
  Duration bad_sector_latency{};              // Added to a read that includes an unreadable block.
};

struct DeviceStatistics {
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t read_block_count = 0;
  std::uint64_t written_block_count = 0;
};

// An io::Device that does everything its contract allows. It aborts on a request that violates the
// contract. Destroying it drops the outstanding requests without any effect on the image.
//
//   DiskImage image{size_bytes, size_limit_bytes};
//   SimulatedDevice device{image, seed};
//   ...                   // Poll it, or add it to a Process of an EventLoop.
//   device.lose_power();  // Then destroy it and its user, and make another device on `image`.
class SimulatedDevice final : public io::Device {
 public:
  // `image` must outlive the device.
  SimulatedDevice(DiskImage& image, std::uint64_t seed, const DeviceOptions& options = {});

  void submit(io::DeviceRequest& request) override;
  std::uint64_t get_size_bytes() const override { return image_.get_size_bytes(); }
  std::uint64_t get_size_limit_bytes() const override { return image_.get_size_limit_bytes(); }
  void request_size(std::uint64_t size_bytes) override;
  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  // Applies to requests that start later.
  void set_options(const DeviceOptions& options) { options_ = options; }
  // A hung device completes nothing.
  void set_hung(bool is_hung) { is_hung_ = is_hung; }

  // Returns one image that a power loss could leave now. The device is unaffected.
  DiskImage draw_crash_image(Random& random) const;
  // Tears the incomplete writes in the image. No request completes afterwards.
  void lose_power();

  std::size_t get_outstanding_count() const { return submitted_.size() + started_.size(); }
  std::size_t get_outstanding_write_count() const;
  const DeviceStatistics& get_statistics() const { return statistics_; }

 private:
  struct StartedRequest {
    io::DeviceRequest* request = nullptr;
    // A read that overlaps a write may see the image at its start or at its completion.
    bool is_transferred = false;
    bool is_success = true;
  };

  void start_request(io::DeviceRequest& request, TimePoint now);
  bool transfer_blocks(const io::DeviceRequest& request);
  bool is_growing() const;
  bool poll_growth(TimePoint now);

  DiskImage& image_;
  Random random_;
  DeviceOptions options_;
  DeviceStatistics statistics_;
  bool is_hung_ = false;
  bool is_powered_ = true;
  std::vector<io::DeviceRequest*> submitted_;
  std::multimap<TimePoint, StartedRequest> started_;  // By completion time.
  std::uint64_t requested_size_bytes_ = 0;
  TimePoint growth_time_ = kImmediately;  // kImmediately until a step has started.
};

}  // namespace keel::simulation
