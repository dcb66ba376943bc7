#include "control_plane/leases/barrier_client.h"

#include <algorithm>

#include "common/base/backoff.h"

namespace keel::leases {
namespace {

// A waiting request delays the process's next arrivals, so it is short just after one.
constexpr Duration kWaitMin = 2ms;
// After a passage, the next request waits this long for the holders to reach their next stage.
constexpr Duration kReactionTimeout = 10ms;

}  // namespace

bool BarrierClient::Group::is_passing() const {
  return std::ranges::any_of(members, [](const auto& entry) { return entry.second.has_passed; });
}

BarrierClient::BarrierClient(const api::ControlClient& control_client)
    : control_clients_(control_client.split_by_controller()) {
  for (const auto& client : control_clients_)
    threads_.emplace_back([this, &client] { run_loop(*client); });
}

BarrierClient::~BarrierClient() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (const auto& client : control_clients_) client->cancel_calls();
}

void BarrierClient::set_arrival(const std::shared_ptr<BarrierListener>& listener,
                                const api::BarrierArrival& arrival, std::uint32_t member_count) {
  const std::scoped_lock lock(mutex_);
  Group& group = groups_[arrival.group_id];
  group.members[listener] = {arrival};
  arrival_time_ = BootClock::now();
  if (group.is_passing()) return;
  api::BarrierState barrier{member_count};
  for (const auto& [member_listener, member] : group.members)
    barrier.record_arrival(member.arrival);
  group.is_local = barrier.get_passed_stage() != wire::BarrierStage::kDraining;
  group.is_local ? pass_barrier({arrival.group_id, barrier.get_passed_stage()})
                 : condition_.notify_all();
}

void BarrierClient::remove_arrival(const std::shared_ptr<BarrierListener>& listener,
                                   SnapshotGroupId group_id) {
  const std::scoped_lock lock(mutex_);
  Group& group = groups_.at(group_id);
  group.members.erase(listener);
  group.is_local = false;  // The volume's next holder may be another process.
  if (group.members.empty()) {
    groups_.erase(group_id);
  } else if (!group.is_passing()) {
    condition_.notify_all();
  }
}

void BarrierClient::run_loop(api::ControlClient& control_client) {
  RandomEngine random(std::random_device{}());
  Backoff backoff{kWaitMin, Duration{wire::kBarrierTimeout} / 4};
  const auto has_no_passing_group = [this] {
    return std::ranges::none_of(groups_,
                                [](const auto& entry) { return entry.second.is_passing(); });
  };
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !build_request().arrivals.empty(); });
    condition_.wait_for(lock, kReactionTimeout, has_no_passing_group);
    if (is_stopping_) return;
    const api::BarrierRequest request = build_request();
    if (request.arrivals.empty()) continue;
    const TimePoint arrival_time = arrival_time_;
    TimePoint retry_time = BootClock::now() + request.wait_us * 1us;
    lock.unlock();
    std::vector<wire::BarrierPassage> passages;
    try {
      passages = control_client.wait_at_barriers(request);
      backoff.reset();
    } catch (const Error&) {
      retry_time = BootClock::now() + backoff.draw_delay(random);  // The reporter logs the outage.
    }
    lock.lock();
    for (const wire::BarrierPassage& passage : passages) pass_barrier(passage);
    // A controller with too many waiting requests answers at once.
    if (passages.empty()) {
      condition_.wait_for(lock, retry_time - BootClock::now(),
                          [&] { return is_stopping_ || arrival_time_ != arrival_time; });
    }
  }
}

api::BarrierRequest BarrierClient::build_request() const {
  const Duration wait =
      std::clamp<Duration>(BootClock::now() - arrival_time_, kWaitMin, api::kBarrierWaitMax);
  api::BarrierRequest request{.wait_us = static_cast<std::uint32_t>(wait / 1us)};
  for (const auto& [group_id, group] : groups_) {
    if (group.is_local || group.is_passing()) continue;
    if (request.arrivals.size() + group.members.size() > api::kBarrierArrivalCountMax) break;
    for (const auto& [listener, member] : group.members) request.arrivals.push_back(member.arrival);
  }
  return request;
}

void BarrierClient::pass_barrier(const wire::BarrierPassage& passage) {
  const auto group = groups_.find(passage.group_id);
  if (group == groups_.end()) return;
  for (auto& [listener, member] : group->second.members) {
    if (member.arrival.stage <= passage.stage && !std::exchange(member.has_passed, true))
      listener->on_barrier_passage(passage);
  }
}

}  // namespace keel::leases
