#pragma once

#include "base/intrusive_list.h"
#include "base/time.h"

namespace keel::transport {

// A connection's membership in the ServiceQueue of one direction.
template <typename Direction>
struct ServiceEntry : ListNode<Direction> {
  TimePoint service_time;
  bool is_deferred = false;
};

// The connections that wait for a system call in one direction. Urgent ones are served at once. A
// deferred one is served at most once per kBatchInterval, so that its calls move more frames each,
// and only one per iteration, so that iterations stay short. journal/batching.md has the gains.
template <typename Connection, typename Direction>
class ServiceQueue {
 public:
  using List = IntrusiveList<Connection, Direction>;

  bool is_empty() const { return urgent_.empty() && deferred_.empty(); }

  // Does nothing if the connection is queued, except to make it urgent.
  void add(Connection& connection, bool is_urgent) {
    Entry& entry = connection;
    if (entry.is_linked() && !(is_urgent && entry.is_deferred)) return;
    entry.unlink();
    entry.is_deferred = !is_urgent;
    (is_urgent ? urgent_ : deferred_).push_back(connection);
  }

  void expedite(Connection& connection) {
    if (static_cast<Entry&>(connection).is_linked()) add(connection, true);
  }

  // Removes the connections to serve now. One that is added while they are served waits for the
  // next call.
  List take_batch(TimePoint now) {
    List batch;
    const auto take = [&](List& list) {
      static_cast<Entry&>(list.front()).service_time = now;
      batch.push_back(take_front(list));
    };
    for (unsigned count = 0; count < kUrgentPerBatchMax && !urgent_.empty(); ++count) take(urgent_);
    if (!deferred_.empty() &&
        now >= static_cast<Entry&>(deferred_.front()).service_time + kBatchInterval) {
      take(deferred_);
    }
    return batch;
  }

 private:
  using Entry = ServiceEntry<Direction>;

  static constexpr unsigned kUrgentPerBatchMax = 16;
  static constexpr Duration kBatchInterval = 100us;

  List urgent_;
  List deferred_;
};

}  // namespace keel::transport
