#include "data_plane/media/device_profile.h"

#include <algorithm>
#include <queue>
#include <vector>

#include "common/base/assert.h"
#include "common/base/object_pool.h"
#include "data_plane/media/device_wrapper.h"
#include "data_plane/media/request_queue.h"

namespace keel::media {
namespace {

constexpr unsigned kPollCompletionCountMax = 64;
constexpr int kThrottleFactor = 10;

template <typename T>
using MinHeap = std::priority_queue<T, std::vector<T>, std::greater<>>;

// Computes when each request of a FIFO device finishes. A request is booked on arrival, so it
// starts when a channel becomes free, however late the poller looks.
class DeviceTimeline {
 public:
  explicit DeviceTimeline(const DeviceProfile& profile)
      : profile_(profile),
        nanoseconds_per_byte_(1e9 / profile.bytes_per_second),
        channel_free_times_({}, std::vector<TimePoint>(profile.channel_count)) {
    if (profile.flash) flash_.emplace(*profile.flash);
  }

  TimePoint book_request(const io::DeviceRequest& request, TimePoint now) {
    const std::uint64_t length_bytes = get_length_bytes(request);
    const TimePoint start_time = std::max(now, channel_free_times_.top());
    const Duration transfer_time{static_cast<Duration::rep>(length_bytes * nanoseconds_per_byte_)};
    first_request_time_ = std::min(first_request_time_, now);
    const int factor = now - first_request_time_ >= profile_.throttle_delay ? kThrottleFactor : 1;
    bus_free_time_ = std::max(start_time, bus_free_time_) + factor * transfer_time;
    const Duration latency =
        factor * (request.is_write ? profile_.write_latency : profile_.read_latency);
    TimePoint ready_time = start_time;
    if (flash_) {
      ready_time = request.is_write ? flash_->book_write(length_bytes, start_time)
                                    : flash_->get_read_start_time(request.offset_bytes,
                                                                  length_bytes, start_time);
    }
    const TimePoint finish_time = std::max(ready_time + latency, bus_free_time_);
    channel_free_times_.pop();
    channel_free_times_.push(finish_time);
    return finish_time;
  }

 private:
  DeviceProfile profile_;
  double nanoseconds_per_byte_;
  MinHeap<TimePoint> channel_free_times_;
  TimePoint bus_free_time_;
  TimePoint first_request_time_ = kNever;
  std::optional<FlashArray> flash_;
};

class ProfiledDevice final : public DeviceWrapper {
 public:
  ProfiledDevice(std::unique_ptr<io::Device> device, const DeviceProfile& profile)
      : DeviceWrapper(std::move(device)), timeline_(profile) {}
  ~ProfiledDevice() override { close_device(); }

  void submit(io::DeviceRequest& request) override {
    Proxy& proxy = proxies_.create(*this, request);
    unbooked_proxies_.push_back(&proxy);
    get_device().submit(proxy);
  }

  bool poll(TimePoint now) override {
    bool has_worked = !unbooked_proxies_.empty();
    for (Proxy* proxy : unbooked_proxies_) proxy->finish_time = timeline_.book_request(*proxy, now);
    unbooked_proxies_.clear();
    has_worked |= get_device().poll(now);
    for (unsigned count = 0; count < kPollCompletionCountMax && get_finish_time() <= now; ++count) {
      deliver_completion();
      has_worked = true;
    }
    return has_worked;
  }

  TimePoint get_next_deadline() const override {
    if (!unbooked_proxies_.empty()) return kImmediately;
    return std::min(get_finish_time(), get_device().get_next_deadline());
  }

 private:
  // Represents `original` to the underlying device.
  struct Proxy : io::DeviceRequest {
    Proxy(ProfiledDevice& owner, io::DeviceRequest& original)
        : DeviceRequest(original), owner(owner), original(original) {}

    void on_completion(bool is_success) override {
      has_succeeded = is_success;
      owner.transferred_proxies_.emplace(finish_time, this);
    }

    ProfiledDevice& owner;
    io::DeviceRequest& original;
    TimePoint finish_time;
    bool has_succeeded = false;
  };

  TimePoint get_finish_time() const {
    return transferred_proxies_.empty() ? kNever : transferred_proxies_.top().first;
  }

  void deliver_completion() {
    Proxy& proxy = *transferred_proxies_.top().second;
    transferred_proxies_.pop();
    proxy.original.on_completion(proxy.has_succeeded);
    proxies_.destroy(proxy);
  }

  DeviceTimeline timeline_;
  ObjectPool<Proxy> proxies_;
  std::vector<Proxy*> unbooked_proxies_;  // submit() has no time, so the next poll books them.
  MinHeap<std::pair<TimePoint, Proxy*>> transferred_proxies_;
};

}  // namespace

std::unique_ptr<io::Device> apply_profile(std::unique_ptr<io::Device> device,
                                          const DeviceProfile& profile) {
  KEEL_ASSERT(profile.channel_count > 0 && profile.bytes_per_second > 0);
  return std::make_unique<ProfiledDevice>(std::move(device), profile);
}

}  // namespace keel::media
