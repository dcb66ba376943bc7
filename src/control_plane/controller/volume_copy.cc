#include "control_plane/controller/volume_copy.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include <array>
#include <deque>

#include "common/reactor/reactor.h"
#include "control_plane/api/protocol_version.h"
#include "control_plane/leases/lease_manager.h"

namespace keel::controller {
namespace {

constexpr std::uint64_t kTransferBytes = 256 << 10;
constexpr std::size_t kTransferCount = 32;
constexpr Duration kProgressTimeout = 1min;
constexpr Duration kStopCheckInterval = 50ms;

struct CopyRequest final : Request {
  void on_completion(Status status) override {
    code = status.code;
    completed->push_back(this);
  }

  std::deque<CopyRequest*>* completed = nullptr;
  StatusCode code = StatusCode::kOk;
  std::vector<std::byte> buffer;
};

class VolumeCopy {
 public:
  VolumeCopy(const api::ControlClientOptions& client_options, const wire::Lease& source,
             const wire::Lease& destination, std::stop_token stop)
      : stop_(std::move(stop)),
        control_client_(client_options),
        engine_(client::create_engine(
            reactor_,
            {.random_seed = absl::BitGen{}(), .on_version_mismatch = api::log_version_mismatch})),
        source_(lease_manager_, reactor_, *engine_, source, {}),
        destination_(lease_manager_, reactor_, *engine_, destination, {}) {
    reactor_.add_poller(*engine_);
    listing_.completed = &completed_;
    for (CopyRequest& transfer : transfers_) {
      transfer.completed = &completed_;
      transfer.buffer.resize(kTransferBytes);
      transfer.data = transfer.buffer.data();
      idle_transfers_.push_back(&transfer);
    }
  }

  void copy_blocks() {
    start_listing(0);
    while (is_listing_ || !ranges_.empty() || idle_transfers_.size() < kTransferCount) {
      poll_until([&] { return !completed_.empty(); });
      for (; !completed_.empty(); completed_.pop_front()) handle_completion(*completed_.front());
      start_reads();
      if (!is_listing_ && ranges_.size() < kTransferCount) start_listing(listed_bytes_);
    }
  }

  void detach_volumes() {
    unsigned detached_count = 0;
    std::optional<Error> detach_error;
    for (leases::HeldVolume* volume : {&source_, &destination_}) {
      volume->start_detach(kProgressTimeout / 2, [&](const std::optional<Error>& error) {
        ++detached_count;
        if (error) detach_error = error;
      });
    }
    poll_until([&] { return detached_count == 2; });
    if (detach_error) throw Error(*detach_error);
  }

 private:
  struct Range {
    std::uint64_t offset_bytes = 0;
    std::uint64_t length_bytes = 0;
  };

  void poll_until(const auto& is_reached) {
    const TimePoint deadline = BootClock::now() + kProgressTimeout;
    while (!is_reached()) {
      if (stop_.stop_requested()) throw Error(StatusCode::kFenced, "the copy was stopped");
      if (BootClock::now() >= deadline) {
        throw Error(StatusCode::kInternal,
                    fmt::format("no request has completed for {} s", kProgressTimeout / 1s));
      }
      reactor_.run_once(kStopCheckInterval);
    }
  }

  static void check_code(const Request& request, StatusCode code) {
    if (code == StatusCode::kOk) return;
    throw Error(code, fmt::format("a {} at offset_bytes={} failed with {}",
                                  request.operation == Operation::kWrite ? "write" : "read",
                                  request.offset_bytes, to_string(code)));
  }

  static void submit_request(leases::HeldVolume& volume, Request& request, Operation operation) {
    request.operation = operation;
    check_code(request, volume.submit(request).code);
  }

  void start_listing(std::uint64_t offset_bytes) {
    is_listing_ = offset_bytes < source_.get_size_bytes();
    if (!is_listing_) return;
    listing_.offset_bytes = offset_bytes;
    listing_.length_bytes = source_.get_size_bytes() - offset_bytes;
    submit_request(source_, listing_, Operation::kBlockStatus);
  }

  void start_reads() {
    for (; !ranges_.empty() && !idle_transfers_.empty(); idle_transfers_.pop_back()) {
      CopyRequest& transfer = *idle_transfers_.back();
      Range& range = ranges_.front();
      transfer.offset_bytes = range.offset_bytes;
      transfer.length_bytes =
          std::min(range.length_bytes, kTransferBytes - range.offset_bytes % kTransferBytes);
      range.offset_bytes += transfer.length_bytes;
      range.length_bytes -= transfer.length_bytes;
      if (range.length_bytes == 0) ranges_.pop_front();
      submit_request(source_, transfer, Operation::kRead);
    }
  }

  void handle_completion(CopyRequest& request) {
    check_code(request, request.code);
    if (request.operation == Operation::kRead)
      return submit_request(destination_, request, Operation::kWrite);
    if (request.operation == Operation::kWrite) return idle_transfers_.push_back(&request);
    is_listing_ = false;
    for (const VolumeExtent& extent : request.extents) {
      if (extent.is_allocated) ranges_.push_back({listed_bytes_, extent.length_bytes});
      listed_bytes_ += extent.length_bytes;
    }
  }

  const std::stop_token stop_;
  // The requests outlive the volumes.
  std::deque<CopyRequest*> completed_;
  CopyRequest listing_;
  std::array<CopyRequest, kTransferCount> transfers_;
  std::vector<CopyRequest*> idle_transfers_;
  std::deque<Range> ranges_;  // Allocated, and not yet read.
  std::uint64_t listed_bytes_ = 0;
  bool is_listing_ = false;

  api::ControlClient control_client_;
  reactor::Reactor reactor_;
  leases::LeaseManager lease_manager_{control_client_};
  std::unique_ptr<client::Engine> engine_;
  leases::HeldVolume source_;
  leases::HeldVolume destination_;
};

}  // namespace

void copy_volume(const api::ControlClientOptions& client_options, const wire::Lease& source,
                 const wire::Lease& destination, const std::stop_token& stop) {
  VolumeCopy copy(client_options, source, destination, stop);
  copy.copy_blocks();
  copy.detach_volumes();
}

}  // namespace keel::controller
