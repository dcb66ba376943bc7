#pragma once

#include <memory>

#include "simulation/scenario/scenario.h"

namespace keel::simulation {

// Random requests in bursts, from every session that believes that it holds a volume.
class Workload {
 public:
  Workload(Cluster& cluster, const WorkloadScenario& scenario)
      : cluster_(cluster), random_(cluster.get_context().random), scenario_(scenario) {}

  // Spreads the scenario's bursts over `period`.
  void start(Duration period);
  void submit_burst();
  void submit_burst(const TrackedVolume& volume);
  void resume() { is_stopped_ = false; }
  void stop() { is_stopped_ = true; }

 private:
  // Each completion submits the next request.
  void submit_chain(const std::weak_ptr<LeaseSession>& weak_session, std::uint32_t request_count);
  // A stale read shows only if a former holder reads what its successor has just written.
  void read_from_former_holders(const LeaseSession& writer, RegisterRange range);
  RequestSpecification draw_request(const RegisterLayout& layout);
  RegisterRange draw_range(const RegisterLayout& layout);

  Cluster& cluster_;
  Random& random_;
  const WorkloadScenario scenario_;
  bool is_stopped_ = false;
};

}  // namespace keel::simulation
