#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "control_plane/api/json.h"
#include "control_plane/api/lease.h"
#include "control_plane/api/protocol.h"
#include "support/loopback_server.h"

namespace keel::leases {

// The report and detach calls of the control API, on a loopback port. Thread-safe.
class FakeController {
 public:
  struct State {
    bool is_available = true;
    bool is_fenced = false;
    bool needs_claims = false;
    std::string claim_error;
    std::vector<wire::StripeGrant> grants;

    unsigned refused_call_count = 0;
    unsigned digest_call_count = 0;
    std::vector<std::vector<api::HolderReport>> batches;
    std::vector<wire::LeaseReport> releases;
  };

  std::string get_url() const { return server_.get_url(); }

  State get_state() {
    const std::scoped_lock lock(mutex_);
    return state_;
  }

  template <typename Value>
  void set_field(Value State::*field, Value value) {
    const std::scoped_lock lock(mutex_);
    state_.*field = std::move(value);
  }

 private:
  http::Response answer_request(const http::Request& request) {
    const std::scoped_lock lock(mutex_);
    if (request.path == api::kDigestPath) {
      ++state_.digest_call_count;
      const api::LeaseDigest digest{state_.is_fenced ? "fenced"
                                                     : std::to_string(state_.grants.size())};
      return {200, api::encode_json(digest)};
    }
    if (request.path != api::kReportPath && request.path != api::kDetachPath) return {404};
    if (!state_.is_available) {
      ++state_.refused_call_count;
      return {503};
    }
    if (request.path == api::kReportPath) return {200, answer_batch(request.body)};
    state_.releases.push_back(api::decode_json<wire::LeaseReport>(request.body));
    return {200, "{}"};
  }

  std::string answer_batch(const std::string& body) {
    state_.batches.push_back(api::decode_json<std::vector<api::HolderReport>>(body));
    std::vector<api::LeaseUpdate> updates;
    for (const auto& [report, grants_revision, activity, claim] : state_.batches.back()) {
      updates.push_back({report.volume_id, report.lease_epoch, state_.is_fenced});
      updates.back().needs_claim = state_.needs_claims && !claim;
      if (claim) updates.back().claim_error = state_.claim_error;
      if (api::get_grants_revision(state_.grants) > grants_revision) {
        updates.back().grants = state_.grants;
      }
    }
    return api::encode_json(updates);
  }

  std::mutex mutex_;
  State state_;
  test::LoopbackServer server_{std::bind_front(&FakeController::answer_request, this)};
};

}  // namespace keel::leases
