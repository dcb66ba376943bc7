#pragma once

#include <unordered_map>

#include "common/base/intrusive_list.h"
#include "data_plane/qos/scheduler.h"

namespace keel::shard {

// The writes that the scheduler has dispatched, and that wait for the store to grow. Each flow's
// writes stay in order, and the flows are served round-robin. Unlinking a request removes it.
class GrowthQueue {
 public:
  // It may be false after the last request was unlinked, until the next take_request().
  bool is_empty() const { return turns_.empty(); }

  void add_request(const qos::Flow& flow, qos::ScheduledRequest& request) {
    FlowQueue& queue = queues_[&flow];
    queue.flow = &flow;
    queue.requests.push_back(request);
    link_once(turns_, queue);
  }

  // Returns null if there is no request.
  qos::ScheduledRequest* take_request() {
    qos::ScheduledRequest* request = nullptr;
    while (request == nullptr && !turns_.empty()) {
      FlowQueue& queue = take_front(turns_);
      if (!queue.requests.empty()) request = &take_front(queue.requests);
      if (queue.requests.empty()) {
        queues_.erase(queues_.find(queue.flow));
      } else {
        turns_.push_back(queue);
      }
    }
    return request;
  }

 private:
  struct FlowQueue : ListNode<> {
    const qos::Flow* flow = nullptr;  // Only a key: the flow may have been destroyed.
    IntrusiveList<qos::ScheduledRequest, qos::Flow> requests;
  };

  std::unordered_map<const qos::Flow*, FlowQueue> queues_;
  IntrusiveList<FlowQueue> turns_;
};

}  // namespace keel::shard
