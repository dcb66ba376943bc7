#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "common/base/wake_signal.h"
#include "control_plane/api/control_client.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/logic/volumes/images.h"

namespace keel::controller {

// While its controller leads, fills image volumes and deletes unused caches. The next leader starts
// an unfinished copy again.
class ImageBuilder {
 public:
  // `database` must outlive this object.
  ImageBuilder(Database& database, std::string controller_name,
               api::ControlClientOptions client_options);

 private:
  struct Job {
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  // Returns whether more work may be ready at once.
  bool update_jobs();
  void run_job(const std::stop_token& stop, VolumeId volume_id);
  void fill_volume(const std::stop_token& stop, VolumeId volume_id);

  Database& database_;
  const std::string controller_name_;
  const api::ControlClientOptions client_options_;
  WakeSignal signal_;
  CacheCollector collector_;
  std::map<VolumeId, Job> jobs_;
  std::jthread thread_;
};

}  // namespace keel::controller
