#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "control_plane/api/control_client.h"

namespace keel::leases {

class BarrierListener {
 public:
  virtual ~BarrierListener() = default;

  // Called on any thread. It must not block, or call the BarrierClient.
  virtual void on_barrier_passage(const wire::BarrierPassage& passage) = 0;
};

// Takes the holders of one process through the barriers of group snapshots. If the process holds
// all volumes of a group, that needs no controller. Otherwise one thread for each controller sends
// it the arrivals, and the first that has seen all holders passes the barrier. Thread-safe.
class BarrierClient {
 public:
  explicit BarrierClient(const api::ControlClient& control_client);
  ~BarrierClient();

  // Adds the arrival of `listener` at the group's barrier, or replaces it.
  void set_arrival(const std::shared_ptr<BarrierListener>& listener,
                   const api::BarrierArrival& arrival, std::uint32_t member_count);
  void remove_arrival(const std::shared_ptr<BarrierListener>& listener, SnapshotGroupId group_id);

 private:
  struct Member {
    api::BarrierArrival arrival;
    bool has_passed = false;  // Its holder has yet to react to the passage of arrival.stage.
  };
  struct Group {
    std::map<std::shared_ptr<BarrierListener>, Member> members;
    bool is_local = false;

    bool is_passing() const;
  };

  void run_loop(api::ControlClient& control_client);
  // These require mutex_.
  api::BarrierRequest build_request() const;
  void pass_barrier(const wire::BarrierPassage& passage);

  const std::vector<std::unique_ptr<api::ControlClient>> control_clients_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::map<SnapshotGroupId, Group> groups_;
  TimePoint arrival_time_;  // Of the latest arrival.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace keel::leases
