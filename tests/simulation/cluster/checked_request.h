#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "keel/request.h"
#include "simulation/cluster/tracked_volume.h"

namespace keel::simulation {

// Reads and writes lie within one window of the volume's RegisterLayout.
struct RequestSpecification {
  Operation operation = Operation::kRead;
  RegisterRange range;
};

struct RequestOutcome {
  StatusCode code = StatusCode::kOk;
  // What a write wrote, or what a read found in its first register.
  ContentId content_id = ContentId::kZeros;
};

using OutcomeHandler = std::function<void(const RequestOutcome& outcome)>;

// An application request that records its submission and its result in the volume's history.
class CheckedRequest final : public Request {
 public:
  // `on_outcome` may destroy the request.
  CheckedRequest(Context& context, TrackedVolume& volume, LeaseEpoch lease_epoch,
                 const RequestSpecification& specification, OutcomeHandler on_outcome);

  void on_completion(Status status) override;
  // For a request that submit() refused.
  void reject(StatusCode code);
  // The same if its application has ended, so that it has no outcome.
  void abandon();

 private:
  bool is_mutation() const {
    return operation == Operation::kWrite || operation == Operation::kTrim;
  }
  void check_read_data();
  void check_block_status();
  void report_outcome(StatusCode code);

  Context& context_;
  TrackedVolume& volume_;
  HistoryChecker::Operation record_;
  OutcomeHandler on_outcome_;
  std::unique_ptr<std::byte[]> buffer_;
  ContentId content_id_ = ContentId::kZeros;
};

}  // namespace keel::simulation
