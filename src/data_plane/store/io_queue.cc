#include "data_plane/store/io_queue.h"

#include <algorithm>

namespace keel::store {

void IoQueue::add(Transfer& transfer, IoKind kind, Address address, MutableBytes blocks) {
  for (std::size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
    add_block(transfer, kind, address++, blocks.subspan(offset, kBlockBytes));
  }
}

void IoQueue::add_block(Transfer& transfer, IoKind kind, Address address, MutableBytes block) {
  const bool is_adjacent = open_request_ != nullptr && &open_request_->transfer == &transfer &&
                           open_request_->block_count < kRequestBlockCountMax &&
                           open_request_->address + open_request_->block_count == address;
  if (!is_adjacent) {
    flush();
    open_request_ = &request_pool_.create(*this, transfer, kind);
    open_request_->is_write = kind == IoKind::kWrite;
    open_request_->offset_bytes = std::uint64_t{address} * kBlockBytes;
    open_request_->address = address;
    if (transfer.request_count_++ == 0)
      transfer.has_unreadable_block_ = transfer.has_temporary_error_ = false;
  }

  Request& request = *open_request_;
  ++request.block_count;
  if (is_adjacent) {
    MutableBytes& segment = request.segment_storage[request.segment_count - 1];
    if (segment.data() + segment.size() == block.data()) {
      segment = {segment.data(), segment.size() + kBlockBytes};
      return;
    }
  }
  request.segment_storage[request.segment_count++] = block;
}

void IoQueue::flush() {
  if (open_request_ == nullptr) return;
  Request& request = *std::exchange(open_request_, nullptr);
  request.segments = {request.segment_storage.data(), request.segment_count};
  outstanding_requests_.push_back(request);
  add_load(request, 1);
  if (request.is_write) written_block_count_ += request.block_count;
  if (request.kind == IoKind::kDataRead &&
      read_errors_.has_slow_block(request.address, request.block_count)) {
    return start_retry(request);
  }
  device_.submit(request);
}

Task IoQueue::transfer_blocks(TaskRunner& runner, IoKind kind, Address address,
                              MutableBytes blocks) {
  Transfer transfer;
  add(transfer, kind, address, blocks);
  flush();
  while (!transfer.is_done()) co_await runner.wait();
}

void IoQueue::complete(Request& request, bool is_success) {
  if (is_success && !request.is_write) outage_start_ = outage_deadline_ = kNever;
  if (is_success && request.offset_bytes < kSuperblockCount * kBlockBytes)
    probe_failure_start_ = kNever;
  if (is_success && request.retry_block.empty()) {
    read_errors_.record_success(request.address, request.block_count);
  } else if (request.kind != IoKind::kDataRead) {
    report_failure(request);
  } else if (continue_retry(request, is_success)) {
    return;
  }
  Transfer& transfer = request.transfer;
  add_load(request, -1);
  request_pool_.destroy(request);
  has_completion_ = true;
  if (--transfer.request_count_ == 0) transfer.on_done();
}

bool IoQueue::continue_retry(Request& request, bool is_success) {
  if (request.retry_block.empty()) {
    start_retry(request);
    return true;
  }
  // A readable superblock shows that the failure is the block's, and not the whole device's.
  if (!is_success && request.retry_failure_count < kSuperblockCount) {
    submit_retry(request, /*address=*/request.retry_failure_count++);
    return true;
  }
  if (!is_success) {
    probe_failure_start_ = std::min(probe_failure_start_, now_);
    last_probe_failure_time_ = now_;
    // Either condition excludes a short outage of all reads.
    if (outage_start_ == kNever || now_ - probe_failure_start_ >= kOutageTimeout)
      read_errors_.record_failed_probe(now_);
    outage_start_ = std::min(outage_start_, now_);
    if (now_ - outage_start_ >= kOutageTimeout)
      outage_deadline_ = std::min(outage_deadline_, now_ + kOutageTimeout);
    if (now_ >= outage_deadline_) report_failure(request);
  }

  const Address address = request.address + request.retry_index;
  if (std::exchange(request.retry_failure_count, 0) == 0) {
    read_errors_.record_success(address, 1);
  } else {
    std::fill(request.retry_block.begin(), request.retry_block.end(), std::byte{0xdb});
    request.transfer.has_unreadable_block_ = true;
    request.transfer.has_temporary_error_ |=
        !is_success || (request.retry_time == kNever
                            ? read_errors_.is_temporary(address)
                            : read_errors_.record_failure(address, request.retry_time, now_));
    if (request.transfer.has_temporary_error_) temporary_error_expiry_ = now_ + kOutageTimeout;
  }
  if (++request.retry_index == request.block_count) return false;
  start_retry(request);
  return true;
}

// If the block at retry_index must not be read, this continues with the probe as if it had failed.
void IoQueue::start_retry(Request& request) {
  const Address address = request.address + request.retry_index;
  const bool is_admitted = read_errors_.admit_read(address, now_);
  request.retry_time = is_admitted ? now_ : kNever;
  submit_retry(request, is_admitted ? address : request.retry_failure_count++);
}

// Reads `address` into the memory of the block at retry_index.
void IoQueue::submit_retry(Request& request, Address address) {
  std::size_t offset = std::size_t{request.retry_index} * kBlockBytes;
  const MutableBytes* segment = request.segment_storage.data();
  for (; offset >= segment->size(); ++segment) offset -= segment->size();
  request.retry_block = segment->subspan(offset, kBlockBytes);
  request.segments = {&request.retry_block, 1};
  request.offset_bytes = std::uint64_t{address} * kBlockBytes;
  device_.submit(request);
}

void IoQueue::report_failure(const Request& request) {
  const std::string_view detail =
      has_outage_timed_out() ? ", and the device has failed all reads for seconds" : "";
  failure_latch_.report(
      {StoreStatus::kFailed,
       fmt::format("device {} failed at offset_bytes={} with block_count={}{}; check the device "
                   "and restart the node",
                   request.is_write ? "write" : "read",
                   std::uint64_t{request.address} * kBlockBytes, request.block_count, detail)});
}

void IoQueue::add_load(const Request& request, int sign) {
  DeviceLoad::Direction& load = request.is_write ? load_.writes : load_.reads;
  load.request_count += sign;
  load.block_count += sign * request.block_count;
}

IoQueue::Size IoQueue::read_size() const {
  const auto count_blocks = [](std::uint64_t size_bytes) {
    return std::min(size_bytes / kBlockBytes, kDeviceBlockCountMax);
  };
  const std::uint64_t block_count = count_blocks(device_.get_size_bytes());
  return {block_count, std::max(block_count, count_blocks(device_.get_size_limit_bytes()))};
}

void IoQueue::stamp_requests(TimePoint now) {
  for (auto request = outstanding_requests_.rbegin();
       request != outstanding_requests_.rend() && request->submission_time == kNever; ++request) {
    request->submission_time = now;
  }
}

bool IoQueue::needs_poll() const {
  return has_completion_ || read_size() != size_ ||
         (!outstanding_requests_.empty() && outstanding_requests_.back().submission_time == kNever);
}

TimePoint IoQueue::get_oldest_request_time() const {
  return std::min(outage_start_, outstanding_requests_.empty()
                                     ? kNever
                                     : outstanding_requests_.front().submission_time);
}

}  // namespace keel::store
