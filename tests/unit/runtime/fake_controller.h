#pragma once

#include <httplib.h>

#include <mutex>
#include <thread>
#include <vector>

#include "control/json.h"
#include "control/lease.h"
#include "control/protocol.h"

namespace keel::runtime {

// The report and detach calls of the control API, on a loopback port. Thread-safe.
class FakeController {
 public:
  struct State {
    bool is_available = true;
    bool is_fenced = false;
    std::vector<wire::StripeGrant> grants;

    unsigned refused_call_count = 0;
    unsigned digest_call_count = 0;
    std::vector<std::vector<control::HolderReport>> batches;
    std::vector<wire::LeaseReport> releases;
  };

  FakeController() {
    server_.set_tcp_nodelay(true);
    add_route(control::kReportPath, [this](const std::string& body) { return answer_batch(body); });
    add_route(control::kDetachPath, [this](const std::string& body) {
      state_.releases.push_back(control::decode_json<wire::LeaseReport>(body));
      return "{}";
    });
    server_.Get(control::kDigestPath, [this](const httplib::Request&, httplib::Response& response) {
      const std::scoped_lock lock(mutex_);
      ++state_.digest_call_count;
      const control::LeaseDigest digest{state_.is_fenced ? "fenced"
                                                         : std::to_string(state_.grants.size())};
      response.set_content(control::encode_json(digest), "application/json");
    });
    port_ = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~FakeController() { server_.stop(); }

  std::string get_url() const { return "http://127.0.0.1:" + std::to_string(port_); }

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
  template <typename Handler>
  void add_route(const char* path, Handler handler) {
    server_.Post(path, [=, this](const httplib::Request& request, httplib::Response& response) {
      const std::scoped_lock lock(mutex_);
      if (state_.is_available) {
        response.set_content(std::string(handler(request.body)), "application/json");
      } else {
        ++state_.refused_call_count;
        response.status = 503;
      }
    });
  }

  std::string answer_batch(const std::string& body) {
    state_.batches.push_back(control::decode_json<std::vector<control::HolderReport>>(body));
    std::vector<control::LeaseUpdate> updates;
    for (const auto& [report, grants_revision, activity, claim] : state_.batches.back()) {
      updates.push_back({report.volume_id, report.lease_epoch, state_.is_fenced});
      if (control::get_grants_revision(state_.grants) > grants_revision) {
        updates.back().grants = state_.grants;
      }
    }
    return control::encode_json(updates);
  }

  std::mutex mutex_;
  State state_;
  httplib::Server server_;
  int port_ = 0;
  std::jthread thread_;
};

}  // namespace keel::runtime
