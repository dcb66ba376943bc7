#pragma once

#include "control_plane/leases/lease_manager.h"
#include "front_ends/agent/agent_client.h"

namespace keel::agent {

// A copy of one volume's counters, which its core makes between two polls.
struct VolumeSample {
  AttachmentInfo info;
  qos::Settings qos;
  client::HolderStatistics statistics;
  leases::ActivityHistory activity;
};

struct CoreSample {
  rpc::Statistics network;
  Duration work_time{};
};

}  // namespace keel::agent
