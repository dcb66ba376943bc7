#pragma once

#include <algorithm>
#include <functional>

#include "control_plane/controller/logic/state/cluster_state.h"
#include "control_plane/controller/logic/state/policy.h"

// The controller's decisions perform no I/O and read no clock. Each request has a plan_ function,
// which returns the next transaction, and a function that builds the reply. A driver does this:
//
//   1. Bring the state up to a revision that is at least the database's at the request's arrival.
//   2. Plan. If the transaction is empty, build the reply from the same state, and stop.
//   3. Submit the transaction. Whether it succeeds, fails or times out, go back to step 1.
//
// Plans are idempotent, so a reply describes only committed state, and a request may be repeated at
// any controller. Plans throw Error to refuse a request.

namespace keel::controller {

struct Context {
  const ClusterState& state;
  const Policy& policy;
  const wire::ClusterSecret& cluster_secret;
  std::shared_ptr<const security::ClusterKeys> cluster_keys;
  TimePoint now;
  // Returns 64 random bits. Identifiers and volume keys come from it.
  std::function<std::uint64_t()> generate_random;
  std::string_view tenant = api::kDefaultTenant;  // The one whose volumes a request names.
  bool may_override_rates = true;
  std::optional<std::string_view> host_name{};  // That of the request's token.
  bool sees_attached_volumes = false;  // Also those on host_name that are not assigned to it.
  bool may_know_other_tenants = false;

  Context with_tenant(std::string_view name) const {
    Context context = *this;
    context.tenant = name;
    return context;
  }
  // For a trial placement in a status, which must not use up the random numbers of the plans.
  Context without_random_numbers() const {
    Context context = *this;
    context.generate_random = [] { return std::uint64_t{0}; };
    return context;
  }
  // Returns whether the request's token may reach `volume`, apart from its tenant.
  bool is_visible(const VolumeRecord& volume) const;
  // Requests must look up volumes with these, which treat those of other tenants and those that are
  // not visible as absent.
  const VolumeRecord& get_volume(std::string_view name) const;
  const VolumeRecord* find_volume(std::string_view name) const {
    const VolumeRecord* volume = state.find_volume(name, tenant);
    return volume != nullptr && is_visible(*volume) ? volume : nullptr;
  }
  const VolumeRecord* find_volume(VolumeId volume_id) const {
    const VolumeRecord* volume = state.find_volume(volume_id);
    return volume != nullptr && volume->tenant == tenant && is_visible(*volume) ? volume : nullptr;
  }

  template <typename Id>
  Id generate_id() const {
    return Id{std::max<std::uint64_t>(generate_random(), 1)};
  }

  // Returns how much of the time since `time` this controller has observed since its last
  // interruption.
  Duration get_observed_time(std::optional<TimePoint> time) const {
    return subtract_gaps(std::max(time.value_or(TimePoint{}), state.get_observation_start()));
  }
  // Also counts the time before interruptions, so that recurring ones cannot postpone a long
  // `timeout` for ever. After each, a node that has returned meanwhile has node_timeout to show it.
  bool has_timed_out(std::optional<TimePoint> time, Duration timeout) const {
    const TimePoint start_time =
        std::max(time.value_or(TimePoint{}), state.get_first_observation_time());
    return subtract_gaps(start_time) >= timeout &&
           get_observed_time(time) >= std::min(timeout, policy.node_timeout);
  }

  // A node that is neither up nor down has not had the time to reach this controller.
  bool is_up(const NodeEntry& node) const { return is_recent(node.heartbeat_time); }
  bool is_down(const NodeEntry& node) const {
    return get_observed_time(node.heartbeat_time) >= policy.node_timeout;
  }
  bool is_up(const StoreEntry& store) const {
    return store.is_current && is_recent(store.heartbeat_time);
  }
  bool is_down(const StoreEntry& store) const {
    // A store that works also repeats its report if the reply to the previous one was lost.
    constexpr std::uint32_t kHungReportCountMin = 3;
    const bool may_lack_reply =
        store.repeated_report_count > 0 && store.repeated_report_count < kHungReportCountMin;
    const auto time = may_lack_reply ? store.repeated_report_time : store.heartbeat_time;
    return !store.is_current || get_observed_time(time) >= policy.node_timeout;
  }
  bool is_reachable(const Member& member) const { return is_up(state.get_store(member.store_id)); }
  bool is_live(const Member& member) const { return is_reachable(member) && !member.is_lost; }

  SlotSet list_live_slots(const StripeRecord& stripe) const {
    return stripe.filter_slots([&](const Member& member) { return is_live(member); });
  }
  bool has_live_majority(const StripeRecord& stripe) const {
    return stripe.get_layout().is_majority(list_live_slots(stripe));
  }

 private:
  Duration subtract_gaps(TimePoint start_time) const {
    return now - start_time - state.get_observation_gaps().get_duration_since(start_time);
  }
  bool is_recent(std::optional<TimePoint> heartbeat_time) const {
    return heartbeat_time && now - *heartbeat_time < policy.node_timeout;
  }
};

}  // namespace keel::controller
