#include "data_plane/media/ram_device.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <cstring>

#include "common/base/assert.h"
#include "common/base/geometry.h"
#include "common/base/prefetch.h"
#include "data_plane/media/growing_device.h"
#include "data_plane/media/request_queue.h"
#include "keel/status.h"

namespace keel::media {
namespace {

// Bounds one poll to about 50 µs of copying.
constexpr std::uint64_t kPollBytesMax = std::uint64_t{256} << 10;

constexpr std::uint64_t kHugePageBytes = std::uint64_t{2} << 20;

struct Unmapper {
  std::size_t length_bytes = 0;
  void operator()(std::byte* address) const { munmap(address, length_bytes); }
};

class RamDevice final : public GrowingDevice {
 public:
  RamDevice(reactor::Reactor& reactor, const DeviceOptions& options) : GrowingDevice(options, 0) {
    require_tmpfs(options.path);
    fill_holes(options.path);
    map_file(options.path);
    fault_in(0, get_size_bytes());
    start_growth(reactor, [this](std::uint64_t offset_bytes, std::uint64_t length_bytes) {
      return prepare_range(offset_bytes, length_bytes);
    });
  }

  ~RamDevice() override { stop_growth(); }

  void submit(io::DeviceRequest& request) override { requests_.push(request); }

  bool poll(TimePoint) override {
    if (requests_.is_empty()) return false;
    // The page walks of a batch overlap, and each copy overlaps the first cache misses of the next.
    // journal/media-growth-and-copy.md has the gains.
    prefetch_requests(kPollBytesMax / kBlockBytes, 2);
    for (std::uint64_t copied_bytes = 0; copied_bytes < kPollBytesMax && !requests_.is_empty();) {
      io::DeviceRequest& request = requests_.pop();
      prefetch_requests(1, 16);
      copied_bytes += copy_segments(request);
      request.on_completion(true);
    }
    return true;
  }

  TimePoint get_next_deadline() const override {
    return requests_.is_empty() ? kNever : kImmediately;
  }

 private:
  // On any other file system, writes would be acknowledged from the page cache of a disk.
  void require_tmpfs(const std::filesystem::path& path) const {
    struct statfs file_system {};
    if (fstatfs(get_descriptor(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC ||
        !is_regular_file(path)) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("{} is not a file on tmpfs: choose a path such as /dev/shm/..., or "
                              "the media \"file\"",
                              path.native()));
    }
  }

  // Huge pages need the file to be extended before it is allocated. Meanwhile its size exceeds the
  // range's end by one byte for each block of the range, which tells fill_holes what is unused.
  int prepare_range(std::uint64_t offset_bytes, std::uint64_t length_bytes) const {
    const std::uint64_t end_bytes = offset_bytes + length_bytes;
    KEEL_ASSERT(length_bytes / kBlockBytes < kBlockBytes);
    if (ftruncate(get_descriptor(), end_bytes + length_bytes / kBlockBytes) != 0) return errno;
    request_huge_pages(offset_bytes, length_bytes);
    if (const int error_number = allocate_range(offset_bytes, length_bytes)) return error_number;
    if (ftruncate(get_descriptor(), end_bytes) != 0) return errno;
    fault_in(offset_bytes, length_bytes);
    return 0;
  }

  // A hole, as in a sparse copy of the file, would raise SIGBUS on a full file system. If there is
  // no space for a range that a killed process was preparing, that range is dropped.
  void fill_holes(const std::filesystem::path& path) {
    const auto allocate_file = [this] {
      return get_size_bytes() == 0 ? 0 : allocate_range(0, get_size_bytes());
    };
    if (allocate_file() != 0) {
      const std::uint64_t unused_bytes = file_size(path) % kBlockBytes * kBlockBytes;
      set_initial_size(get_size_bytes() - std::min(get_size_bytes(), unused_bytes));
      if (const int error_number = allocate_file()) {
        reactor::throw_system_error("allocate", path.native(), error_number);
      }
    }
    resize_file(path, get_size_bytes());
  }

  // Maps up to the largest size at once, so that growth never takes the address space's write lock.
  void map_file(const std::filesystem::path& path) {
    // Huge pages need an aligned address, so the file is mapped inside a larger reservation.
    const std::size_t length_bytes = std::max<std::size_t>(get_size_bytes_max(), kBlockBytes);
    std::size_t reserved_bytes = length_bytes + kHugePageBytes;
    void* address = mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) reactor::throw_system_error("map", path.native());
    reservation_ = {static_cast<std::byte*>(address), Unmapper{reserved_bytes}};
    std::align(kHugePageBytes, length_bytes, address, reserved_bytes);
    if (mmap(address, length_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
             get_descriptor(), 0) == MAP_FAILED) {
      reactor::throw_system_error("map", path.native());
    }
    mapping_ = static_cast<std::byte*>(address);
  }

  // MADV_COLLAPSE works whatever the host's setting for tmpfs is, and needs one page of each huge
  // page to exist. Where it fails, the range gets small pages. journal/huge-pages.md has the gains.
  void request_huge_pages(std::uint64_t offset_bytes, std::uint64_t length_bytes) const {
    for (std::uint64_t start = divide_rounding_up(offset_bytes, kHugePageBytes) * kHugePageBytes;
         start + kHugePageBytes <= offset_bytes + length_bytes; start += kHugePageBytes) {
      const std::uint64_t last_page = start + kHugePageBytes - kBlockBytes;
      if (allocate_range(last_page, kBlockBytes) != 0) return;
      fault_in(last_page, kBlockBytes);
      madvise(mapping_ + start, kHugePageBytes, MADV_COLLAPSE);
    }
  }

  // tmpfs maps a page writable on a read fault. MADV_POPULATE_WRITE would hold mmap_lock for the
  // whole range, and stall any thread whose allocator calls mmap.
  void fault_in(std::uint64_t offset_bytes, std::uint64_t length_bytes) const {
    const volatile std::byte* start = mapping_ + offset_bytes;
    for (std::uint64_t index = 0; index < length_bytes; index += kBlockBytes) {
      [[maybe_unused]] const std::byte value = start[index];
    }
  }

  // GCC would delete a call whose only effect is to prefetch.
  [[gnu::always_inline]] void prefetch_requests(std::size_t request_count_max,
                                                std::size_t line_count) const {
    for (std::size_t index = 0; index < std::min(request_count_max, requests_.get_size());
         ++index) {
      prefetch_bytes(mapping_ + requests_[index].offset_bytes, line_count * kCacheLineBytes);
    }
  }

  std::uint64_t copy_segments(const io::DeviceRequest& request) {
    const std::uint64_t length_bytes = get_length_bytes(request);
    KEEL_ASSERT(request.offset_bytes + length_bytes <= get_size_bytes());
    std::byte* position = mapping_ + request.offset_bytes;
    for (const MutableBytes segment : request.segments) {
      if (request.is_write) {
        std::memcpy(position, segment.data(), segment.size());
      } else {
        std::memcpy(segment.data(), position, segment.size());
      }
      position += segment.size();
    }
    return length_bytes;
  }

  std::unique_ptr<std::byte, Unmapper> reservation_;
  std::byte* mapping_ = nullptr;
  RequestQueue requests_;
};

}  // namespace

std::unique_ptr<io::Device> open_ram_device(reactor::Reactor& reactor,
                                            const DeviceOptions& options) {
  return std::make_unique<RamDevice>(reactor, options);
}

}  // namespace keel::media
