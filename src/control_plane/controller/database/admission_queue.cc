#include "control_plane/controller/database/admission_queue.h"

namespace keel::controller {

bool writes_admission(const Transaction& transaction) {
  return std::ranges::count(transaction, kAdmissionKey, &Write::key) > 0;
}

AdmissionQueue::Permit AdmissionQueue::acquire_permit(const Transaction& transaction) {
  std::size_t hash = 0;
  for (const Write& write : transaction)
    if (const auto* volume = std::get_if<VolumeRecord>(&write.record))
      hash = std::hash<std::string>{}(volume->tenant);
  return {std::unique_lock{tenant_mutexes_[hash % tenant_mutexes_.size()]},
          std::unique_lock{mutex_}};
}

}  // namespace keel::controller
