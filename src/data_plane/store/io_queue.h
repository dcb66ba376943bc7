#pragma once

#include <array>
#include <utility>

#include "common/base/intrusive_list.h"
#include "common/base/object_pool.h"
#include "common/io/device.h"
#include "data_plane/store/failure.h"
#include "data_plane/store/format.h"
#include "data_plane/store/read_errors.h"
#include "data_plane/store/task.h"

namespace keel::store {

// A set of device requests that completes as a whole.
class Transfer {
 public:
  virtual ~Transfer() = default;

  bool is_done() const { return request_count_ == 0; }
  std::uint32_t get_request_count() const { return request_count_; }
  // Both describe the requests since the transfer was last done.
  bool has_unreadable_block() const { return has_unreadable_block_; }
  bool has_temporary_error() const { return has_temporary_error_; }  // See ReadErrors.

 private:
  friend class IoQueue;

  // Called from Device::poll when the last request has completed. It may destroy the transfer.
  virtual void on_done() {}

  std::uint32_t request_count_ = 0;
  bool has_unreadable_block_ = false;
  bool has_temporary_error_ = false;
};

enum class IoKind : std::uint8_t {
  kWrite,         // An error fails the store.
  kMetadataRead,  // An error fails the store.
  // After an error, each block is read alone. One that fails again is overwritten, and then fails
  // its checksum. See IoQueue::has_outage_timed_out for a device that fails all reads.
  kDataRead,
};

// The store's access to its device. Merges adjacent blocks of a transfer into vectored requests.
class IoQueue {
 public:
  IoQueue(io::Device& device, FailureLatch& failure_latch, Duration read_error_timeout)
      : device_(device), failure_latch_(failure_latch), read_errors_(read_error_timeout) {}

  // Adds `blocks` at `address` to `transfer`. The last request waits for flush().
  void add(Transfer& transfer, IoKind kind, Address address, MutableBytes blocks);
  void flush();
  // Transfers `blocks` from a background task.
  Task transfer_blocks(TaskRunner& runner, IoKind kind, Address address, MutableBytes blocks);

  // Returns whether a request has completed since the last call.
  bool take_completion_flag() { return std::exchange(has_completion_, false); }
  // Sets the submission time of the requests that were submitted since the last call.
  void stamp_requests(TimePoint now);
  // The time of the store's latest poll.
  TimePoint get_time() const { return now_; }
  void set_time(TimePoint now) { now_ = now; }
  bool needs_poll() const;
  TimePoint get_oldest_request_time() const;

  const DeviceLoad& get_load() const { return load_; }
  // Since the store was opened.
  std::uint64_t get_written_block_count() const { return written_block_count_; }
  bool has_failing_device() const { return read_errors_.has_failing_device(); }
  // Whether a read has had a temporary error within the last kOutageTimeout.
  bool has_recent_temporary_error() const { return now_ < temporary_error_expiry_; }
  // Whether all reads have failed for kOutageTimeout. The caller must then run rewrite_superblocks,
  // which ends the outage or fails the store. Otherwise the store fails kOutageTimeout later.
  bool has_outage_timed_out() const { return outage_deadline_ != kNever; }
  // Whether both superblocks have failed their probes for kOutageTimeout, counted from `start_time`
  // at the earliest.
  bool has_unreadable_superblocks(TimePoint start_time) const {
    return std::max(start_time, probe_failure_start_) <= last_probe_failure_time_ - kOutageTimeout;
  }

  // The device's size and its limit, as of the last update_size(), which returns whether they
  // changed.
  std::uint64_t get_block_count() const { return size_.block_count; }
  std::uint64_t get_block_count_limit() const { return size_.block_count_limit; }
  bool update_size() {
    const Size old_size = std::exchange(size_, read_size());
    return size_ != old_size;
  }
  void request_block_count(std::uint64_t count) { device_.request_size(count * kBlockBytes); }

 private:
  static constexpr std::size_t kRequestBlockCountMax = 16;
  // A failed store has its members rebuilt at once, which a shorter outage does not justify.
  static constexpr Duration kOutageTimeout = 5s;

  struct Request : io::DeviceRequest, ListNode<> {
    Request(IoQueue& owner, Transfer& parent, IoKind io_kind)
        : queue(owner), transfer(parent), kind(io_kind) {}
    void on_completion(bool is_success) override { queue.complete(*this, is_success); }

    IoQueue& queue;
    Transfer& transfer;
    IoKind kind;
    Address address = 0;
    std::uint32_t block_count = 0;
    std::uint32_t segment_count = 0;
    TimePoint submission_time = kNever;
    std::array<MutableBytes, kRequestBlockCountMax> segment_storage;
    // After a failed kDataRead: the block that is read alone, and how often a read into it failed.
    std::uint32_t retry_index = 0;
    std::uint32_t retry_failure_count = 0;
    MutableBytes retry_block;
    TimePoint retry_time;  // When its read was submitted, or kNever if ReadErrors refused that.
  };

  struct Size {
    std::uint64_t block_count = 0;
    std::uint64_t block_count_limit = 0;

    bool operator==(const Size&) const = default;
  };

  Size read_size() const;
  void add_load(const Request& request, int sign);
  void add_block(Transfer& transfer, IoKind kind, Address address, MutableBytes block);
  void complete(Request& request, bool is_success);
  // Returns false once no block of the failed request remains to be read.
  bool continue_retry(Request& request, bool is_success);
  void start_retry(Request& request);
  void submit_retry(Request& request, Address address);
  void report_failure(const Request& request);

  io::Device& device_;
  FailureLatch& failure_latch_;
  ReadErrors read_errors_;
  TimePoint now_;
  TimePoint outage_start_ = kNever;     // No read has succeeded since, not even of a superblock.
  TimePoint outage_deadline_ = kNever;  // A failed probe from then on fails the store.
  // No probe or write of a superblock has succeeded since probe_failure_start_.
  TimePoint probe_failure_start_ = kNever;
  TimePoint last_probe_failure_time_;
  TimePoint temporary_error_expiry_;
  Size size_ = read_size();
  DeviceLoad load_;
  std::uint64_t written_block_count_ = 0;
  ObjectPool<Request> request_pool_;
  IntrusiveList<Request> outstanding_requests_;  // In submission order.
  Request* open_request_ = nullptr;
  bool has_completion_ = false;
};

}  // namespace keel::store
