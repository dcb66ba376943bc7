#include "data_plane/media/growing_device.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <system_error>
#include <tuple>

#include "common/base/geometry.h"
#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "data_plane/media/file_allocation.h"

namespace keel::media {
namespace {

// Each step costs a file system commit, and is usable only once it is complete.
constexpr std::uint64_t kGrowthStepBytes = std::uint64_t{8} << 20;
// How often the background thread looks for freed space.
constexpr int kSpaceCheckIntervalMilliseconds = 500;

}  // namespace

GrowingDevice::GrowingDevice(const DeviceOptions& options, int open_flags)
    : options_(options),
      file_(open_backing_file(options, open_flags)),
      size_bytes_(file_.size_bytes),
      size_limit_bytes_(file_.size_bytes),
      request_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!request_event_.is_valid()) reactor::throw_system_error("create", "an eventfd");
  // The holes come out of the free space. A RamDevice, which has no O_DIRECT, fills its own.
  if ((open_flags & O_DIRECT) != 0) secure_overwrites(get_descriptor(), options.path);
  raise_size_limit();
}

void GrowingDevice::request_size(std::uint64_t size_bytes) {
  size_bytes = divide_rounding_up(std::min(size_bytes, kDeviceBytesMax), kBlockBytes) * kBlockBytes;
  if (size_bytes <= requested_bytes_.load(std::memory_order_relaxed)) return;
  requested_bytes_ = size_bytes;
  eventfd_write(request_event_.get(), 1);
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
  eventfd_write(request_event_.get(), 1);
  thread_ = {};
}

void GrowingDevice::grow_on_request(reactor::Reactor& reactor, const Preparer& prepare) {
  // Growth beyond RLIMIT_FSIZE then fails with EFBIG, instead of killing the process.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  for (std::uint64_t requested_bytes = 0; (requested_bytes = requested_bytes_) != kStopRequest;) {
    // Writes wait for growth while the size is below the limit. After a failure, the limit
    // therefore follows the size until the file has reached the requested size.
    const std::uint64_t limit_bytes =
        is_file_system_full_ ? get_size_bytes_max() : get_size_limit_bytes();
    const std::uint64_t new_size_bytes =
        std::min({requested_bytes, limit_bytes, get_size_bytes() + kGrowthStepBytes});
    const std::pair old_sizes{get_size_bytes(), get_size_limit_bytes()};
    bool has_grown = false;
    if (new_size_bytes > get_size_bytes()) {
      has_grown = extend_file(new_size_bytes, prepare);
    } else {
      if (std::exchange(is_file_system_full_, false)) {
        logging::log_info("the store can grow again", {{"path", options_.path.native()}});
      }
      raise_size_limit();
    }
    if (old_sizes != std::pair{get_size_bytes(), get_size_limit_bytes()}) reactor.wake();
    if (!has_grown) wait_for_request();
  }
}

bool GrowingDevice::extend_file(std::uint64_t new_size_bytes, const Preparer& prepare) {
  const std::uint64_t old_size_bytes = get_size_bytes();
  const int error_number = prepare(old_size_bytes, new_size_bytes - old_size_bytes);
  if (error_number == 0) {
    size_limit_bytes_ = std::max(get_size_limit_bytes(), new_size_bytes);
    size_bytes_ = new_size_bytes;
    return true;
  }
  size_limit_bytes_ = old_size_bytes;
  // The next start would take a partly allocated range for part of the device.
  std::ignore = ftruncate(get_descriptor(), old_size_bytes);
  if (!std::exchange(is_file_system_full_, true)) {
    logging::log_error("cannot grow the store; it keeps its size until space is freed",
                       {{"path", options_.path.native()},
                        {"size_bytes", old_size_bytes},
                        {"new_size_bytes", new_size_bytes},
                        {"error", std::generic_category().message(error_number)}});
  }
  return false;
}

void GrowingDevice::raise_size_limit() {
  const std::uint64_t limit_bytes =
      options_.size_limit_bytes ? get_size_bytes_max()
                                : compute_share_bytes(file_, get_size_bytes(), options_.siblings);
  size_limit_bytes_ = std::clamp(limit_bytes, get_size_limit_bytes(), get_size_bytes_max());
}

void GrowingDevice::wait_for_request() const {
  pollfd event{.fd = request_event_.get(), .events = POLLIN};
  ::poll(&event, 1, kSpaceCheckIntervalMilliseconds);
  eventfd_t count = 0;
  eventfd_read(request_event_.get(), &count);
}

}  // namespace keel::media
