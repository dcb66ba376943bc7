#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "control_plane/api/heartbeat.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "support/loopback_server.h"

namespace keel::node {

// Answers heartbeats on a loopback port, and refuses a store whose generation is below its record.
class FakeController {
 public:
  struct State {
    bool is_available = true;
    bool may_format_quarantined = true;
    bool may_format_blank = true;
    bool needs_inventory = false;
    std::optional<MemberList> members;  // Sent to every store.
    std::map<StoreId, std::uint64_t> generations;
    std::vector<api::Heartbeat> heartbeats;  // Also those that it did not answer.
  };

  std::string get_url() const { return server_.get_url(); }

  void update_state(const std::function<void(State&)>& update) {
    const std::lock_guard lock(mutex_);
    update(state_);
  }

  // Returns the next `count` heartbeats. Throws after 60 s.
  std::vector<api::Heartbeat> wait_for_heartbeats(std::size_t count) {
    std::unique_lock lock(mutex_);
    state_.heartbeats.clear();
    if (!received_.wait_for(lock, 60s, [&] { return state_.heartbeats.size() >= count; })) {
      throw std::runtime_error("wait_for_heartbeats timed out after 60 s");
    }
    return state_.heartbeats;
  }

 private:
  http::Response answer_request(const http::Request& request) {
    if (request.path != api::kHeartbeatPath) return {404};
    const auto heartbeat = api::decode_json<api::Heartbeat>(request.body);
    const std::lock_guard lock(mutex_);
    state_.heartbeats.push_back(heartbeat);
    received_.notify_all();
    if (!state_.is_available) {
      return {503, api::encode_json(api::ErrorBody{"unavailable", "etcd is down"})};
    }
    api::HeartbeatReply reply{.may_format_quarantined = state_.may_format_quarantined,
                              .may_format_blank = state_.may_format_blank};
    for (const api::StoreHeartbeat& store : heartbeat.stores) {
      std::uint64_t& recorded_generation = state_.generations[store.store_id];
      reply.stores.push_back(
          {.store_id = store.store_id,
           .is_refused = store.generation<recorded_generation, .members = state_.members,
                                          .recovery_budget = {1000, 10'000},
                                          .may_start_serving = store.generation>
                             recorded_generation,
           .next_generation = store.generation + 1});
      reply.stores.back().needs_inventory = state_.needs_inventory;
      for (const api::StoreInventory& page : heartbeat.inventories) {
        reply.stores.back().inventory_cursor.first_member_id =
            page.next_member_id.value_or(MemberId{});
      }
      recorded_generation = std::max(recorded_generation, store.generation);
    }
    return {200, api::encode_json(reply)};
  }

  std::mutex mutex_;
  std::condition_variable received_;
  State state_;
  test::LoopbackServer server_{std::bind_front(&FakeController::answer_request, this)};
};

}  // namespace keel::node
