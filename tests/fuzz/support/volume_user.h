#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "common/base/assert.h"
#include "data_plane/client/engine.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::fuzz {

inline constexpr std::uint64_t kDiskBytes = 256 << 20;
// A small log recovers quickly, and makes short programs reach checkpoints.
inline constexpr std::uint64_t kLogBytes = 128 << 10;

struct RecordedRequest final : Request {
  void on_completion(Status status) override {
    KEEL_ASSERT(!code);
    code = status.code;
  }

  std::vector<std::byte> bytes;
  std::optional<StatusCode> code;
};

// An application with its own engine and one attached volume.
class VolumeUser final : private client::VolumeObserver {
 public:
  VolumeUser(data_plane_test::TestCluster& cluster, const wire::Lease& lease)
      : process_(cluster.loop),
        interface_(cluster.network, data_plane_test::kClientHost),
        engine_(client::create_engine(interface_, {.preallocated_bytes = 0})),
        volume_(engine_->attach(lease, {}, *this)) {
    process_.add_poller(interface_);
    process_.add_poller(*engine_);
  }

  client::AttachedVolume& get_volume() { return *volume_; }

  // The buffer of a read or write starts with `fill` in each byte.
  const RecordedRequest& submit(Operation operation, std::uint64_t offset_bytes,
                                std::uint64_t length_bytes, std::byte fill) {
    RecordedRequest& request = requests_.emplace_back();
    request.operation = operation;
    request.offset_bytes = offset_bytes;
    request.length_bytes = length_bytes;
    if (operation == Operation::kRead || operation == Operation::kWrite) {
      request.bytes.assign(length_bytes, fill);
      request.data = request.bytes.data();
    }
    if (const Status status = volume_->submit(request); !status.is_ok()) request.code = status.code;
    return request;
  }

  bool is_idle() const {
    return std::ranges::all_of(
        requests_, [](const RecordedRequest& request) { return request.code.has_value(); });
  }

 private:
  void on_volume_change() override {}

  std::deque<RecordedRequest> requests_;
  simulation::Process process_;
  simulation::NetworkInterface interface_;
  std::unique_ptr<client::Engine> engine_;
  std::unique_ptr<client::AttachedVolume> volume_;
};

}  // namespace keel::fuzz
