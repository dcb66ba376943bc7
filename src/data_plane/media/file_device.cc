#include "data_plane/media/file_device.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/uio.h>

#include <array>
#include <mutex>
#include <set>
#include <system_error>
#include <utility>

#include "common/base/assert.h"
#include "common/base/geometry.h"
#include "common/base/intrusive_list.h"
#include "common/base/object_pool.h"
#include "common/logging/log.h"
#include "common/reactor/file_descriptor.h"
#include "common/reactor/thread.h"
#include "data_plane/media/growing_device.h"
#include "data_plane/media/request_queue.h"

namespace keel::media {
namespace {

constexpr unsigned kRingEntryCount = 256;  // Further requests wait in a queue.
// A shared sync runs on an io_uring worker, whose wake-up costs more than a second flush.
constexpr unsigned kBatchWriteCountMin = 3;

constexpr Duration kSpaceRetryInterval = 250ms;

// Larger writes prewrite faster, but requests wait behind them: journal/file-media.md.
constexpr std::size_t kPrewriteBytes = std::size_t{1} << 20;
constexpr std::size_t kSmallPrewriteBytes = std::size_t{128} << 10;

// A synchronous write to an extent that was only allocated also commits the file system's journal,
// which makes it several times slower than one to a written extent.
int prewrite_range(int descriptor, std::uint64_t offset_bytes, std::uint64_t length_bytes,
                   std::size_t write_bytes_max) {
  alignas(kBlockBytes) static std::array<std::byte, kPrewriteBytes> zeros;
  for (const std::uint64_t end_bytes = offset_bytes + length_bytes; offset_bytes < end_bytes;) {
    const std::size_t write_bytes = std::min(write_bytes_max, end_bytes - offset_bytes);
    const ssize_t result =
        TEMP_FAILURE_RETRY(pwrite(descriptor, zeros.data(), write_bytes, offset_bytes));
    if (result <= 0) return result < 0 ? errno : EIO;
    offset_bytes += result;
  }
  return fdatasync(descriptor) == 0 ? 0 : errno;
}

class Ring : public io_uring {
 public:
  // Completions do not interrupt the reactor's CPU. They are posted at its next system call, which
  // io_uring_peek_cqe makes when it sees the flag that TASKRUN_FLAG enables.
  explicit Ring(std::span<const unsigned> worker_cpus) {
    const std::scoped_lock lock(get_mapping_mutex());
    const int result = io_uring_queue_init(kRingEntryCount, this,
                                           IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG);
    if (result < 0) {
      reactor::throw_system_error("create", "an io_uring (it needs Linux 5.19 or later)", -result);
    }
    if (worker_cpus.empty()) return;
    const cpu_set_t cpu_set = reactor::make_cpu_set(worker_cpus);
    if (const int error = io_uring_register_iowq_aff(this, sizeof cpu_set, &cpu_set); error < 0) {
      io_uring_queue_exit(this);
      reactor::throw_system_error("set", "the CPU affinity of io_uring's worker threads", -error);
    }
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() {
    const std::scoped_lock lock(get_mapping_mutex());
    // liburing would close ring_fd with a raw system call. ThreadSanitizer would then report a race
    // between this ring's epoll_ctl and another thread's next file with the same number.
    const reactor::FileDescriptor descriptor{std::exchange(ring_fd, -1)};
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
        is_sync_shared_(needs_cache_flush(get_descriptor())),
        ring_(options.background_cpus),
        completion_watch_(reactor.watch_descriptor(ring_.ring_fd)) {
    for (Transfer& transfer : transfers_) free_transfers_.push_back(&transfer);
    start_growth(reactor, [this](std::uint64_t offset_bytes, std::uint64_t length_bytes) {
      if (const int error_number = allocate_range(offset_bytes, length_bytes)) return error_number;
      return prewrite_range(get_descriptor(), offset_bytes, length_bytes,
                            is_latency_sensitive_ ? kSmallPrewriteBytes : kPrewriteBytes);
    });
  }

  // The kernel must have finished with the requests' memory before their owner frees it.
  ~FileDevice() override {
    stop_growth();
    const unsigned started_count = entry_count_ - io_uring_sq_ready(&ring_);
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
    waiting_write_count_ += request.is_write ? 1 : 0;
  }

  bool poll(TimePoint now) override {
    const bool has_completed = reap_completions();
    if (!refused_writes_.is_empty()) retry_refused_writes(now);
    const bool is_batching = is_sync_shared_ && waiting_write_count_ >= kBatchWriteCountMin;
    while (can_start_request()) start_request(waiting_requests_.pop(), is_batching);
    open_batch_ = nullptr;
    // Entries that the kernel does not take, for lack of memory, stay queued for the next poll.
    const bool has_submitted = io_uring_sq_ready(&ring_) > 0 && io_uring_submit(&ring_) > 0;
    return has_completed || has_submitted;
  }

  TimePoint get_next_deadline() const override {
    return can_start_request() || io_uring_sq_ready(&ring_) > 0 ? kImmediately : retry_time_;
  }

  bool is_waiting_for_space() const override { return !incomplete_refused_writes_.empty(); }

  void set_latency_sensitive(bool is_sensitive) override {
    is_latency_sensitive_.store(is_sensitive, std::memory_order_relaxed);
  }

 private:
  // What a ring entry belongs to.
  struct Operation {
    bool is_sync = false;
  };

  struct Batch;

  struct Transfer : Operation, ListNode<> {
    io::DeviceRequest* request = nullptr;
    Batch* batch = nullptr;
    std::uint64_t transferred_bytes = 0;
    std::array<iovec, io::kDeviceSegmentCountMax> vectors{};
  };

  // The writes of one poll, which one sync makes durable after the last has been transferred.
  struct Batch : Operation {
    Batch() : Operation{.is_sync = true} {}

    unsigned pending_count = 0;
    IntrusiveList<Transfer> transferred_writes;
  };

  // Never fails: the ring has an entry for each transfer, and a sync replaces those of its batch.
  io_uring_sqe* add_entry() {
    ++entry_count_;
    return io_uring_get_sqe(&ring_);
  }

  bool can_start_request() const {
    return !waiting_requests_.is_empty() && !free_transfers_.empty();
  }

  void start_request(io::DeviceRequest& request, bool is_batching) {
    Transfer& transfer = *free_transfers_.back();
    free_transfers_.pop_back();
    transfer.request = &request;
    transfer.transferred_bytes = 0;
    transfer.batch = nullptr;
    waiting_write_count_ -= request.is_write ? 1 : 0;
    if (request.is_write && is_batching) {
      if (open_batch_ == nullptr) open_batch_ = &batches_.create();
      transfer.batch = open_batch_;
      ++open_batch_->pending_count;
    }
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
    io_uring_sqe* entry = add_entry();
    io_uring_prep_rw(request.is_write ? IORING_OP_WRITEV : IORING_OP_READV, entry, get_descriptor(),
                     transfer.vectors.data(), vector_count,
                     request.offset_bytes + transfer.transferred_bytes);
    entry->rw_flags = request.is_write && transfer.batch == nullptr ? RWF_DSYNC : 0;
    io_uring_sqe_set_data(entry, static_cast<Operation*>(&transfer));
  }

  bool reap_completions() {
    bool has_completed = false;
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      auto& operation = *static_cast<Operation*>(io_uring_cqe_get_data(completion));
      const int result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      --entry_count_;
      if (operation.is_sync) {
        finish_batch(static_cast<Batch&>(operation), result);
      } else {
        handle_result(static_cast<Transfer&>(operation), result);
      }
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
    Batch* const batch = transfer.batch;
    if (is_complete && batch != nullptr) {
      batch->transferred_writes.push_back(transfer);
    } else {
      finish_transfer(transfer, is_complete, result);
    }
    if (batch != nullptr && --batch->pending_count == 0) queue_sync(*batch);
  }

  void queue_sync(Batch& batch) {
    if (batch.transferred_writes.empty()) return batches_.destroy(batch);
    io_uring_sqe* entry = add_entry();
    io_uring_prep_fsync(entry, get_descriptor(), IORING_FSYNC_DATASYNC);
    io_uring_sqe_set_data(entry, static_cast<Operation*>(&batch));
  }

  void finish_batch(Batch& batch, int result) {
    while (!batch.transferred_writes.empty()) {
      finish_transfer(take_front(batch.transferred_writes), result == 0, result);
    }
    batches_.destroy(batch);
  }

  void finish_transfer(Transfer& transfer, bool is_success, int result) {
    io::DeviceRequest& request = *transfer.request;
    if (!is_success) log_failure(request, result);
    free_transfers_.push_back(&transfer);
    // A failed write would take the store offline, although its reads need no space. The whole
    // write is repeated, also if only its sync has failed.
    if (request.is_write && (result == -ENOSPC || result == -EDQUOT)) {
      incomplete_refused_writes_.insert(&request);
      return refused_writes_.push(request);
    }
    if (!incomplete_refused_writes_.empty()) incomplete_refused_writes_.erase(&request);
    request.on_completion(is_success);
  }

  void retry_refused_writes(TimePoint now) {
    retry_time_ = std::min(retry_time_, now + kSpaceRetryInterval);
    if (now < retry_time_) return;
    retry_time_ = kNever;
    while (!refused_writes_.is_empty()) submit(refused_writes_.pop());
  }

  // Logs failures 1, 2, 4, 8 and so on, so that a dead disk does not flood the log.
  void log_failure(const io::DeviceRequest& request, int result) {
    if (!std::has_single_bit(++failure_count_)) return;
    logging::log_error(
        request.is_write ? "a device write failed" : "a device read failed",
        {{"path", path_.native()},
         {"offset_bytes", request.offset_bytes},
         {"error", result == 0 ? "end of file" : std::generic_category().message(-result)},
         {"failure_count", failure_count_}});
  }

  std::filesystem::path path_;
  // Otherwise each write has RWF_DSYNC. Both are durable on any disk: journal/file-media.md.
  bool is_sync_shared_;
  std::array<Transfer, kRingEntryCount> transfers_;
  std::vector<Transfer*> free_transfers_;
  ObjectPool<Batch> batches_;
  Batch* open_batch_ = nullptr;
  unsigned entry_count_ = 0;  // Queued or in the kernel.
  RequestQueue waiting_requests_;
  unsigned waiting_write_count_ = 0;
  // The writes that found the file system full: until their retry, and until their completion.
  RequestQueue refused_writes_;
  std::set<const io::DeviceRequest*> incomplete_refused_writes_;
  TimePoint retry_time_ = kNever;
  Ring ring_;
  std::unique_ptr<reactor::Watch> completion_watch_;
  std::uint64_t failure_count_ = 0;
  std::atomic<bool> is_latency_sensitive_ = false;  // The growth thread reads it once in each step.
};

}  // namespace

std::unique_ptr<io::Device> open_file_device(reactor::Reactor& reactor,
                                             const DeviceOptions& options) {
  return std::make_unique<FileDevice>(reactor, options);
}

}  // namespace keel::media
