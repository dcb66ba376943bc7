#pragma once

#include <array>
#include <mutex>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

bool writes_admission(const Transaction& transaction);

// Of concurrent transactions that write the admission record, at most one commits. So a controller
// sends one at a time, and the requests of one tenant take a single position in the queue.
class AdmissionQueue {
 public:
  // The permission to send such a transaction, until it is destroyed.
  struct Permit {
    std::unique_lock<std::mutex> tenant_lock;
    std::unique_lock<std::mutex> lock;
  };

  Permit acquire_permit(const Transaction& transaction);

 private:
  std::array<std::mutex, 64> tenant_mutexes_;  // By a hash of the tenant.
  std::mutex mutex_;
};

}  // namespace keel::controller
