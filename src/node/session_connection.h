#pragma once

#include <algorithm>

#include "transport/connection.h"

namespace keel::node {

// A connection that carries sessions. Its input is read ahead of bulk work from a priority request
// on, until it has carried only bulk requests for kPriorityTimeout.
class SessionConnection : public transport::Connection {
 public:
  using Connection::Connection;

  void record_request(bool has_priority, TimePoint now) {
    priority_end_ = has_priority ? kNever : std::min(priority_end_, now + kPriorityTimeout);
  }

 private:
  static constexpr Duration kPriorityTimeout = 100ms;

  bool expects_priority_input(TimePoint now) const override { return now < priority_end_; }

  TimePoint priority_end_;
};

}  // namespace keel::node
