#include "front_ends/agent/event_log.h"

#include "common/logging/log.h"
#include "common/reactor/thread.h"

namespace keel::agent {

EventLog::EventLog()
    : thread_(reactor::start_thread("agent-log", std::nullopt,
                                    [this] { reactor_.run_until_stopped(); })) {}

void EventLog::log_state(const AttachmentInfo& info, LeaseEpoch lease_epoch) {
  reactor_.post([info, lease_epoch] {
    const std::initializer_list<logging::Field> fields{
        {"tenant", info.tenant}, {"volume", info.volume_name}, {"lease_epoch", lease_epoch}};
    switch (info.state) {
      case AttachmentState::kAttaching:
        return logging::log_info("a volume's requests wait for its next lease", fields);
      case AttachmentState::kAttached:
        return logging::log_info("a volume serves requests", fields);
      case AttachmentState::kStandby:
        return logging::log_info("a volume is in standby", fields);
      case AttachmentState::kFenced:
        return logging::log_warning("a volume is fenced, and its requests fail", fields);
    }
  });
}

void EventLog::log_booking(const AttachmentInfo& info, std::uint64_t reservation_iops,
                           std::uint64_t booked_iops) {
  reactor_.post([=] {
    const std::initializer_list<logging::Field> fields{{"tenant", info.tenant},
                                                       {"volume", info.volume_name},
                                                       {"reservation_iops", reservation_iops},
                                                       {"booked_iops", booked_iops}};
    if (booked_iops == reservation_iops)
      return logging::log_info("a volume's core has booked its whole reservation", fields);
    logging::log_warning(
        "a volume's core has no room for its raised reservation; lower it, or attach the volume "
        "again on a host with room",
        fields);
  });
}

void EventLog::log_failover(const AttachmentInfo& info) {
  reactor_.post([info] {
    logging::log_warning("a volume has failed over; `keel volume show` names the stale members",
                         {{"tenant", info.tenant},
                          {"volume", info.volume_name},
                          {"failover_count", info.failover_count}});
  });
}

}  // namespace keel::agent
