#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "backup/copy/block_volume.h"
#include "common/base/time.h"
#include "keel/client.h"

namespace keel::backup {

// Attaches a volume through the library, and polls it on a thread of its own.
class AttachedVolume : public BlockVolume {
 public:
  // After `stop`, all requests fail. Throws Error.
  AttachedVolume(Client& client, const std::string& name, const std::stop_token& stop);
  ~AttachedVolume() override;

  const std::vector<Snapshot>& get_base_snapshots() const { return base_snapshots_; }

  std::vector<VolumeExtent> list_extents(const Range& range,
                                         std::uint32_t base_snapshot_id) override;
  void read_pack(Pack& pack) override;
  std::future<void> start_write(Pack pack) override;

 private:
  struct Batch;
  struct BatchRequest;

  std::future<void> queue_batch(const std::shared_ptr<Batch>& batch);
  void poll_volume(const std::stop_token& stop);
  // Submits queued requests in their order, and returns how long the next one must wait.
  Duration submit_requests();

  IoContext context_;
  Volume volume_;
  const std::vector<Snapshot> base_snapshots_;
  std::mutex mutex_;
  std::vector<BatchRequest*> new_requests_;
  bool is_detached_ = false;
  // Only thread_ uses these two.
  std::deque<BatchRequest*> queued_requests_;
  std::uint64_t in_flight_bytes_ = 0;
  std::jthread thread_;
  std::stop_callback<std::function<void()>> stop_callback_;
};

}  // namespace keel::backup
