#include "data_plane/media/monitored_device.h"

#include <algorithm>
#include <utility>

#include "data_plane/media/request_queue.h"

namespace keel::media {
namespace {

constexpr int kLateFactor = 4;
constexpr Duration kSampleInterval = 100ms;
// A late sample adds one to the score. The device is slow from when that reaches its maximum, which
// takes over 80% of late samples, until it is zero, which takes under 50%.
constexpr int kLateScoreMax = 50;
constexpr int kOnTimeScoreDecrement = 4;

}  // namespace

MonitoredDevice::MonitoredDevice(std::unique_ptr<io::Device> device, const qos::CostModel& model)
    : DeviceWrapper(std::move(device)), model_(model) {
  probe_->segments = {&probe_->segment, 1};
  if (model.media_read > Duration{}) return;
  for (Sampler& sampler : samplers_) sampler.next_sample_time = kNever;
}

void MonitoredDevice::submit(io::DeviceRequest& request) {
  Sampler& own_sampler = samplers_[request.is_write];
  const bool is_sampled = own_sampler.original == nullptr && now_ >= own_sampler.next_sample_time;
  if (is_sampled) {
    static_cast<io::DeviceRequest&>(own_sampler) = request;
    own_sampler.original = &request;
    own_sampler.next_sample_time = now_ + kSampleInterval;
    own_sampler.request_cost = own_sampler.block_cost = {};
  }
  for (Sampler& sampler : samplers_) {
    if (sampler.original == nullptr) continue;
    sampler.request_cost += request.is_write ? model_.media_write : model_.media_read;
    sampler.block_cost +=
        static_cast<Duration::rep>(get_length_bytes(request) / kBlockBytes) *
        (request.is_write ? model_.media_write_per_block : model_.media_read_per_block);
  }
  get_device().submit(is_sampled ? own_sampler : request);
}

bool MonitoredDevice::poll(TimePoint now) {
  now_ = now;
  if (now >= get_probe_time()) {
    probe_->offset_bytes = random_() % (get_size_bytes() / kBlockBytes) * kBlockBytes;
    submit(*probe_);
  }
  const bool has_worked = get_device().poll(now);
  // Only a request that is still outstanding counts as late, so a stall of the thread does not.
  for (Sampler& sampler : samplers_) {
    if (sampler.original == nullptr) continue;
    sampler.start_time = std::min(sampler.start_time, now);
    sampler.is_late = now >= get_late_time(sampler);
  }
  return has_worked;
}

TimePoint MonitoredDevice::get_next_deadline() const {
  TimePoint deadline = std::min(get_device().get_next_deadline(), get_probe_time());
  for (const Sampler& sampler : samplers_) {
    if (sampler.start_time != kNever && !sampler.is_late)
      deadline = std::min(deadline, get_late_time(sampler));
  }
  return deadline;
}

// By Little's law, about as much was ahead of a request as is submitted while it is outstanding.
// Other shards of the same disk can add their longest queue.
TimePoint MonitoredDevice::get_late_time(const Sampler& sampler) const {
  return sampler.start_time + model_.batching_cost +
         kLateFactor * std::max({model_.saturation_cost, sampler.request_cost, sampler.block_cost});
}

// Holders avoid a slow device for their reads. Writes need no probe: each heartbeat commits one.
TimePoint MonitoredDevice::get_probe_time() const {
  const Sampler& sampler = samplers_[0];
  return sampler.late_score > 0 && sampler.original == nullptr ? sampler.next_sample_time : kNever;
}

void MonitoredDevice::Sampler::on_completion(bool is_success) {
  const int decrement = is_slow ? 1 : kOnTimeScoreDecrement;
  late_score = std::clamp(late_score + (is_late ? 1 : -decrement), 0, kLateScoreMax);
  is_slow = is_slow ? late_score > 0 : late_score == kLateScoreMax;
  is_late = false;
  start_time = kNever;
  std::exchange(original, nullptr)->on_completion(is_success);
}

}  // namespace keel::media
