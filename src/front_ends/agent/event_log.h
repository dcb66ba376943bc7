#pragma once

#include <thread>

#include "common/base/ids.h"
#include "common/reactor/reactor.h"
#include "front_ends/agent/agent_client.h"

namespace keel::agent {

// Logs the events of attachments on a thread of its own, because a polling core must not block.
// Thread-safe.
class EventLog {
 public:
  EventLog();
  ~EventLog() { reactor_.stop(); }

  // `info` has the state that the attachment has just entered.
  void log_state(const AttachmentInfo& info, LeaseEpoch lease_epoch);
  void log_failover(const AttachmentInfo& info);
  void log_booking(const AttachmentInfo& info, std::uint64_t reservation_iops,
                   std::uint64_t booked_iops);

 private:
  reactor::Reactor reactor_;
  std::jthread thread_;
};

}  // namespace keel::agent
