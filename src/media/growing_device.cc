#include "media/growing_device.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "base/geometry.h"
#include "reactor/thread.h"

namespace keel::media {
namespace {

// Each step costs a file system commit, and is usable only once it is complete.
constexpr std::uint64_t kGrowthStepBytes = std::uint64_t{8} << 20;

}  // namespace

GrowingDevice::GrowingDevice(const DeviceOptions& options, int open_flags)
    : options_(options),
      file_(open_backing_file(options, open_flags)),
      size_bytes_(file_.size_bytes),
      size_limit_bytes_(file_.size_limit_bytes) {}

void GrowingDevice::request_size(std::uint64_t size_bytes) {
  size_bytes = divide_rounding_up(std::min(size_bytes, kDeviceBytesMax), kBlockBytes) * kBlockBytes;
  if (size_bytes <= requested_bytes_.load(std::memory_order_relaxed)) return;
  requested_bytes_ = size_bytes;
  requested_bytes_.notify_one();
}

int GrowingDevice::allocate_range(std::uint64_t offset_bytes, std::uint64_t length_bytes) const {
  return TEMP_FAILURE_RETRY(fallocate(get_descriptor(), 0, offset_bytes, length_bytes)) == 0
             ? 0
             : errno;
}

void GrowingDevice::start_growth(reactor::Reactor& reactor, Preparer prepare) {
  thread_ = reactor::start_thread_on_cpus(
      "keel-grow", options_.background_cpus,
      [this, &reactor, prepare = std::move(prepare)] { grow_on_request(reactor, prepare); });
}

void GrowingDevice::stop_growth() {
  requested_bytes_ = kStopRequest;
  requested_bytes_.notify_one();
  thread_ = {};
}

void GrowingDevice::grow_on_request(reactor::Reactor& reactor, const Preparer& prepare) {
  for (std::uint64_t requested_bytes = 0; (requested_bytes = requested_bytes_) != kStopRequest;) {
    const std::uint64_t new_size_bytes =
        std::min({requested_bytes, get_size_limit_bytes(), get_size_bytes() + kGrowthStepBytes});
    if (new_size_bytes > get_size_bytes()) {
      extend_file(new_size_bytes, prepare);
      reactor.wake();
    } else {
      requested_bytes_.wait(requested_bytes);
    }
  }
}

void GrowingDevice::extend_file(std::uint64_t new_size_bytes, const Preparer& prepare) {
  const std::uint64_t old_size_bytes = get_size_bytes();
  const std::uint64_t length_bytes = new_size_bytes - old_size_bytes;
  const int error_number = prepare(old_size_bytes, length_bytes);
  if (error_number == 0) {
    size_bytes_ = new_size_bytes;
    return;
  }
  size_limit_bytes_ = old_size_bytes;
  // The next start would take a partly allocated range for part of the device.
  std::error_code ignored;
  resize_file(options_.path, old_size_bytes, ignored);
  spdlog::error("cannot grow {} from {} to {} bytes: {}; it keeps its size until the next start",
                options_.path.native(), old_size_bytes, new_size_bytes,
                std::generic_category().message(error_number));
}

}  // namespace keel::media
