#include "media/file_device.h"

#include <fcntl.h>
#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include <array>
#include <mutex>
#include <system_error>

#include "base/assert.h"
#include "base/geometry.h"
#include "media/growing_device.h"
#include "media/request_queue.h"
#include "reactor/thread.h"

namespace keel::media {
namespace {

constexpr unsigned kRingEntryCount = 256;  // Further requests wait in a queue.

// Larger writes prewrite faster, but requests wait behind them: journal/media-growth-and-copy.md.
constexpr std::size_t kPrewriteBytes = std::size_t{256} << 10;

// A synchronous write to an extent that was only allocated also commits the file system's journal,
// which makes it several times slower than one to a written extent.
int prewrite_range(int descriptor, std::uint64_t offset_bytes, std::uint64_t length_bytes) {
  alignas(kBlockBytes) static std::array<std::byte, kPrewriteBytes> zeros;
  for (const std::uint64_t end_bytes = offset_bytes + length_bytes; offset_bytes < end_bytes;) {
    const std::size_t write_bytes = std::min(zeros.size(), end_bytes - offset_bytes);
    const ssize_t result =
        TEMP_FAILURE_RETRY(pwrite(descriptor, zeros.data(), write_bytes, offset_bytes));
    if (result <= 0) return result < 0 ? errno : EIO;
    offset_bytes += result;
  }
  return fdatasync(descriptor) == 0 ? 0 : errno;
}

class Ring : public io_uring {
 public:
  // The reactor enters the kernel in each iteration, so completions need no interrupt of its CPU.
  explicit Ring(std::span<const unsigned> worker_cpus) {
    const std::scoped_lock lock(get_mapping_mutex());
    const int result = io_uring_queue_init(kRingEntryCount, this, IORING_SETUP_COOP_TASKRUN);
    if (result < 0) {
      reactor::throw_system_error("create", "an io_uring (it needs Linux 5.19 or later)", -result);
    }
    if (!worker_cpus.empty()) {
      const cpu_set_t cpu_set = reactor::make_cpu_set(worker_cpus);
      io_uring_register_iowq_aff(this, sizeof cpu_set, &cpu_set);
    }
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() {
    const std::scoped_lock lock(get_mapping_mutex());
    io_uring_queue_exit(this);
  }

 private:
  // liburing maps its queues with raw system calls, which ThreadSanitizer does not see. Without
  // this mutex, a ring at the address of another thread's destroyed ring is reported as a race.
  static std::mutex& get_mapping_mutex() {
    static std::mutex mutex;
    return mutex;
  }
};

class FileDevice final : public GrowingDevice {
 public:
  FileDevice(reactor::Reactor& reactor, const DeviceOptions& options)
      : GrowingDevice(options, O_DIRECT),
        path_(options.path),
        ring_(options.background_cpus),
        completion_watch_(reactor.watch_descriptor(ring_.ring_fd)) {
    for (Transfer& transfer : transfers_) free_transfers_.push_back(&transfer);
    start_growth(reactor, [this](std::uint64_t offset_bytes, std::uint64_t length_bytes) {
      const int error_number = allocate_range(offset_bytes, length_bytes);
      return error_number != 0 ? error_number
                               : prewrite_range(get_descriptor(), offset_bytes, length_bytes);
    });
  }

  // The kernel must have finished with the requests' memory before their owner frees it.
  ~FileDevice() override {
    const unsigned started_count =
        kRingEntryCount - free_transfers_.size() - io_uring_sq_ready(&ring_);
    for (unsigned finished_count = 0; finished_count < started_count;) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      io_uring_cqe_seen(&ring_, completion);
      ++finished_count;
    }
  }

  void submit(io::DeviceRequest& request) override {
    KEEL_ASSERT(request.segments.size() <= io::kDeviceSegmentCountMax);
    KEEL_ASSERT(request.offset_bytes + get_length_bytes(request) <= get_size_bytes());
    waiting_requests_.push(request);
  }

  bool poll(TimePoint) override {
    const bool has_completed = reap_completions();
    while (can_start_request()) start_request(waiting_requests_.pop());
    // Entries that the kernel does not take, for lack of memory, stay queued for the next poll.
    const bool has_submitted = io_uring_sq_ready(&ring_) > 0 && io_uring_submit(&ring_) > 0;
    return has_completed || has_submitted;
  }

  TimePoint get_next_deadline() const override {
    return can_start_request() || io_uring_sq_ready(&ring_) > 0 ? kImmediately : kNever;
  }

 private:
  struct Transfer {
    io::DeviceRequest* request = nullptr;
    std::uint64_t transferred_bytes = 0;
    std::array<iovec, io::kDeviceSegmentCountMax> vectors{};
  };

  bool can_start_request() const {
    return !waiting_requests_.is_empty() && !free_transfers_.empty();
  }

  void start_request(io::DeviceRequest& request) {
    Transfer& transfer = *free_transfers_.back();
    free_transfers_.pop_back();
    transfer.request = &request;
    transfer.transferred_bytes = 0;
    queue_remainder(transfer);
  }

  void queue_remainder(Transfer& transfer) {
    const io::DeviceRequest& request = *transfer.request;
    unsigned vector_count = 0;
    std::uint64_t bytes_to_skip = transfer.transferred_bytes;
    for (const MutableBytes segment : request.segments) {
      const MutableBytes remainder = segment.subspan(std::min(bytes_to_skip, segment.size()));
      bytes_to_skip -= segment.size() - remainder.size();
      if (remainder.empty()) continue;
      transfer.vectors[vector_count++] = {remainder.data(), remainder.size()};
    }
    // Never null: a transfer has at most one entry, and the ring has one for each transfer.
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_rw(request.is_write ? IORING_OP_WRITEV : IORING_OP_READV, entry, get_descriptor(),
                     transfer.vectors.data(), vector_count,
                     request.offset_bytes + transfer.transferred_bytes);
    entry->rw_flags = request.is_write ? RWF_DSYNC : 0;
    io_uring_sqe_set_data(entry, &transfer);
  }

  bool reap_completions() {
    bool has_completed = false;
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      auto& transfer = *static_cast<Transfer*>(io_uring_cqe_get_data(completion));
      const int result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      handle_result(transfer, result);
      has_completed = true;
    }
    return has_completed;
  }

  // `result` is a byte count or a negated errno value.
  void handle_result(Transfer& transfer, int result) {
    io::DeviceRequest& request = *transfer.request;
    transfer.transferred_bytes += std::max(result, 0);
    const bool is_complete = transfer.transferred_bytes == get_length_bytes(request);
    if (!is_complete && (result > 0 || result == -EAGAIN || result == -EINTR)) {
      queue_remainder(transfer);
      return;
    }
    if (!is_complete) log_failure(request, result);
    free_transfers_.push_back(&transfer);
    request.on_completion(is_complete);
  }

  // Logs failures 1, 2, 4, 8 and so on, so that a dead disk does not flood the log.
  void log_failure(const io::DeviceRequest& request, int result) {
    if (!std::has_single_bit(++failure_count_)) return;
    spdlog::error("cannot {} {} at offset_bytes={}: {} (failure_count={})",
                  request.is_write ? "write" : "read", path_.native(), request.offset_bytes,
                  result == 0 ? "end of file" : std::generic_category().message(-result),
                  failure_count_);
  }

  std::filesystem::path path_;
  std::array<Transfer, kRingEntryCount> transfers_;
  std::vector<Transfer*> free_transfers_;
  RequestQueue waiting_requests_;
  Ring ring_;
  std::unique_ptr<reactor::Watch> completion_watch_;
  std::uint64_t failure_count_ = 0;
};

}  // namespace

std::unique_ptr<io::Device> open_file_device(reactor::Reactor& reactor,
                                             const DeviceOptions& options) {
  return std::make_unique<FileDevice>(reactor, options);
}

}  // namespace keel::media
