#include "backup/copy/attached_volume.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/logging/log.h"

namespace keel::backup {
namespace {

constexpr std::uint64_t kRequestBytesMax = 256 << 10;
constexpr std::uint64_t kInFlightBytesMax = 8 << 20;
constexpr Duration kIdleTimeout = 10ms;
constexpr Duration kRetryDelayMin = 100us;

}  // namespace

struct AttachedVolume::BatchRequest : Request {
  void on_completion(Status status) override;
  std::uint64_t get_transfer_bytes() const { return data == nullptr ? 0 : length_bytes; }

  std::shared_ptr<Batch> batch;  // Until the completion.
  std::uint64_t* in_flight_bytes = nullptr;
};

// Requests that complete together, and their data.
struct AttachedVolume::Batch {
  BatchRequest& add_request(Operation operation, const Range& range) {
    BatchRequest& request = requests.emplace_back();
    request.operation = operation;
    request.offset_bytes = range.offset_bytes;
    request.length_bytes = range.length_bytes;
    return request;
  }

  void add_transfers(Operation operation, Pack& pack) {
    std::byte* data = pack.get_data().data();
    for (const Range& range : pack.ranges.data_ranges) {
      for (std::uint64_t offset = range.offset_bytes; offset < range.get_end();) {
        const std::uint64_t length = std::min(kRequestBytesMax, range.get_end() - offset);
        add_request(operation, {offset, length}).data = data;
        data += length;
        offset += length;
      }
    }
  }

  std::deque<BatchRequest> requests;
  Pack written_pack;
  std::size_t completion_count = 0;
  std::optional<Error> error;
  std::promise<void> result;
};

void AttachedVolume::BatchRequest::on_completion(Status status) {
  const std::shared_ptr<Batch> owner = std::move(batch);
  if (in_flight_bytes != nullptr) *in_flight_bytes -= get_transfer_bytes();
  if (!status.is_ok() && !owner->error) {
    owner->error.emplace(status.code,
                         fmt::format("the volume's request at offset_bytes={} has failed with {}",
                                     offset_bytes, to_string(status.code)));
  }
  if (++owner->completion_count < owner->requests.size()) return;
  if (owner->error) return owner->result.set_exception(std::make_exception_ptr(*owner->error));
  owner->result.set_value();
}

AttachedVolume::AttachedVolume(Client& client, const std::string& name, const std::stop_token& stop)
    : context_(client),
      volume_(context_.attach(name)),
      base_snapshots_(volume_.get_base_snapshots()),
      thread_(std::bind_front(&AttachedVolume::poll_volume, this)),
      stop_callback_(stop, [this] { thread_.request_stop(); }) {}

AttachedVolume::~AttachedVolume() {
  thread_.request_stop();
  context_.wake();
}

std::vector<VolumeExtent> AttachedVolume::list_extents(const Range& range,
                                                       std::uint32_t base_snapshot_id) {
  const auto batch = std::make_shared<Batch>();
  batch->add_request(Operation::kBlockStatus, range).base_snapshot_id = base_snapshot_id;
  queue_batch(batch).get();
  return std::move(batch->requests.front().extents);
}

void AttachedVolume::read_pack(Pack& pack) {
  const auto batch = std::make_shared<Batch>();
  batch->add_transfers(Operation::kRead, pack);
  queue_batch(batch).get();
}

std::future<void> AttachedVolume::start_write(Pack pack) {
  const auto batch = std::make_shared<Batch>();
  batch->written_pack = std::move(pack);
  for (const Range& range : batch->written_pack.ranges.zero_ranges)
    batch->add_request(Operation::kTrim, range);
  batch->add_transfers(Operation::kWrite, batch->written_pack);
  return queue_batch(batch);
}

std::future<void> AttachedVolume::queue_batch(const std::shared_ptr<Batch>& batch) {
  std::future<void> result = batch->result.get_future();
  if (batch->requests.empty()) batch->result.set_value();
  const std::lock_guard lock(mutex_);
  if (is_detached_) throw Error(StatusCode::kDetached, "the volume is detached");
  for (BatchRequest& request : batch->requests) {
    request.batch = batch;
    new_requests_.push_back(&request);
  }
  context_.wake();
  return result;
}

void AttachedVolume::poll_volume(const std::stop_token& stop) {
  const auto take_new_requests = [this](bool is_last_call) {
    const std::lock_guard lock(mutex_);
    std::ranges::copy(std::exchange(new_requests_, {}), std::back_inserter(queued_requests_));
    is_detached_ = is_last_call;
  };
  for (TimePoint retry_time; !stop.stop_requested();) {
    take_new_requests(false);
    const TimePoint now = BootClock::now();
    if (now >= retry_time) retry_time = now + submit_requests();
    context_.wait(retry_time > now ? std::min(retry_time - now, kIdleTimeout) : kIdleTimeout);
  }
  take_new_requests(true);
  try {
    volume_.detach(in_flight_bytes_ == 0 ? Volume::kDetachTimeout : 1s);
  } catch (const Error& error) {
    // The controllers end the attachment with the job.
    logging::log_warning("the detach failed", {{"error", error.what()}});
  }
  for (BatchRequest* request : queued_requests_) request->on_completion({StatusCode::kDetached});
}

Duration AttachedVolume::submit_requests() {
  for (; !queued_requests_.empty() && in_flight_bytes_ < kInFlightBytesMax;
       queued_requests_.pop_front()) {
    BatchRequest& request = *queued_requests_.front();
    const Status status = volume_.submit(request);
    if (status.code == StatusCode::kBusy)
      return std::max<Duration>(status.retry_delay, kRetryDelayMin);
    if (status.is_ok()) {
      request.in_flight_bytes = &in_flight_bytes_;
      in_flight_bytes_ += request.get_transfer_bytes();
    } else {
      request.on_completion(status);
    }
  }
  return Duration::zero();
}

}  // namespace keel::backup
