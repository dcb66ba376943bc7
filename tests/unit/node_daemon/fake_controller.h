#pragma once

#include <httplib.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "control/heartbeat.h"
#include "control/json.h"
#include "control/protocol.h"

namespace keel::node_daemon {

// Answers heartbeats on a loopback port, and refuses a store whose generation is below its record.
class FakeController {
 public:
  struct State {
    bool is_available = true;
    bool may_format_quarantined = true;
    bool may_format_blank = true;
    std::optional<node::MemberList> members;  // Sent to every store.
    std::map<StoreId, std::uint64_t> generations;
    std::vector<control::Heartbeat> heartbeats;  // Also those that it did not answer.
  };

  FakeController() {
    server_.set_keep_alive_max_count(1);
    server_.Post(control::kHeartbeatPath, [this](const httplib::Request& request,
                                                 httplib::Response& response) {
      answer_heartbeat(control::decode_json<control::Heartbeat>(request.body), response);
    });
    port_ = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~FakeController() { server_.stop(); }

  std::string get_url() const { return "http://127.0.0.1:" + std::to_string(port_); }

  void update_state(const std::function<void(State&)>& update) {
    const std::lock_guard lock(mutex_);
    update(state_);
  }

  // Returns the next `count` heartbeats. Throws after 60 s.
  std::vector<control::Heartbeat> wait_for_heartbeats(std::size_t count) {
    std::unique_lock lock(mutex_);
    state_.heartbeats.clear();
    if (!received_.wait_for(lock, 60s, [&] { return state_.heartbeats.size() >= count; })) {
      throw std::runtime_error("wait_for_heartbeats timed out after 60 s");
    }
    return state_.heartbeats;
  }

 private:
  void answer_heartbeat(const control::Heartbeat& heartbeat, httplib::Response& response) {
    const std::lock_guard lock(mutex_);
    state_.heartbeats.push_back(heartbeat);
    received_.notify_all();
    if (!state_.is_available) {
      response.status = 503;
      response.body = control::encode_json(control::ErrorBody{"unavailable", "etcd is down"});
      return;
    }
    control::HeartbeatReply reply{.may_format_quarantined = state_.may_format_quarantined,
                                  .may_format_blank = state_.may_format_blank};
    for (const control::StoreHeartbeat& store : heartbeat.stores) {
      std::uint64_t& recorded_generation = state_.generations[store.store_id];
      reply.stores.push_back(
          {.store_id = store.store_id,
           .is_refused = store.generation<recorded_generation, .members = state_.members,
                                          .recovery_budget = {1000, 10'000},
                                          .may_start_serving = store.generation>
                             recorded_generation,
           .next_generation = store.generation + 1});
      recorded_generation = std::max(recorded_generation, store.generation);
    }
    response.set_content(control::encode_json(reply), "application/json");
  }

  std::mutex mutex_;
  std::condition_variable received_;
  State state_;
  httplib::Server server_;
  int port_ = 0;
  std::jthread thread_;
};

}  // namespace keel::node_daemon
