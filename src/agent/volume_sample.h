#pragma once

#include "agent/agent_client.h"
#include "runtime/lease_manager.h"

namespace keel::agent {

// A copy of one volume's counters, which its core makes between two polls.
struct VolumeSample {
  AttachmentInfo info;
  qos::Settings qos;
  client::HolderStatistics statistics;
  runtime::ActivityHistory activity;
};

}  // namespace keel::agent
