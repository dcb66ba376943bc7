#include "tools/bench/scenario/scenario.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "common/base/checksum.h"
#include "common/base/geometry.h"
#include "common/config/files.h"
#include "common/config/units.h"
#include "common/model/quorum.h"
#include "data_plane/qos/settings.h"
#include "keel/request.h"

namespace keel::bench {
namespace {

using config::Table;

constexpr std::size_t kNameBytesMax = 32;
constexpr std::uint32_t kGroupVolumeCountMax = 100'000;
constexpr std::uint32_t kDepthMax = 65'536;
constexpr std::uint32_t kConnectionCountMax = 128;
constexpr std::uint32_t kOverwriteCountMax = 100;
constexpr std::uint64_t kSectorBytes = 512;
// Below Worker::kStallTimeout.
constexpr Duration kIntervalMax = 30s;
constexpr unsigned kNodeNumberMax = 999;
constexpr double kSkewMax = 4;
constexpr double kRateShareMin = 0.0001;
constexpr double kLoadShareMin = 0.01;
constexpr double kLoadShareMax = 100;
constexpr double kReservationShareMax = 1000;
constexpr Duration kPhaseDurationMax = 168h;
// BlockVerifier takes 32 bytes for each block, or 8 GiB for this many.
constexpr std::uint64_t kGroupBlockCountMax = std::uint64_t{1} << 28;
constexpr std::uint64_t kGroupBufferBytesMax = std::uint64_t{16} << 30;

template <typename T>
bool contains_name(const std::vector<T>& items, std::string_view name) {
  return absl::c_any_of(items, [&](const T& item) { return item.name == name; });
}

template <typename T>
std::string read_unique_name(const Table& table, const std::vector<T>& previous_items) {
  std::string name = table.get_string("name");
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  if (name.empty() || name.size() > kNameBytesMax || !absl::c_all_of(name, is_allowed)) {
    table.reject_value("name",
                       fmt::format("must be 1 to {} letters, digits, '-' or '_'", kNameBytesMax));
  }
  if (contains_name(previous_items, name)) table.reject_value("name", "is used twice");
  return name;
}

std::optional<std::uint64_t> read_optional_integer(const Table& table, std::string_view key,
                                                   std::uint64_t minimum, std::uint64_t maximum) {
  if (!table.has_key(key)) return std::nullopt;
  return table.get_integer(key, minimum, maximum);
}

// Reads a size that is a positive multiple of `unit_bytes`.
std::uint64_t read_size(const Table& table, std::string_view key, std::uint64_t unit_bytes,
                        std::uint64_t maximum, std::optional<std::uint64_t> fallback) {
  const std::uint64_t bytes = table.get_size(key, fallback);
  if (bytes == 0 || bytes % unit_bytes != 0 || bytes > maximum) {
    table.reject_value(key,
                       fmt::format("is {} bytes, but must be a multiple of {} up to {}", bytes,
                                   config::format_size(unit_bytes), config::format_size(maximum)));
  }
  return bytes;
}

Duration read_duration(const Table& table, std::string_view key, Duration minimum, Duration maximum,
                       std::optional<Duration> fallback = {}) {
  const Duration duration = table.get_duration(key, fallback);
  if (duration < minimum || duration > maximum) {
    table.reject_value(key, fmt::format("must be from {} to {}", config::format_duration(minimum),
                                        config::format_duration(maximum)));
  }
  return duration;
}

void read_volume_settings(const Table& table, Group& group) {
  group.tier = table.get_string("tier", "standard");
  group.reservation_iops = read_optional_integer(table, "reservation_iops", 0, qos::kLimitIopsMax);
  group.limit_iops = read_optional_integer(table, "limit_iops", 1, qos::kLimitIopsMax);
  if (table.has_key("limit_bandwidth")) {
    group.limit_bytes_per_second = table.get_bandwidth("limit_bandwidth");
  }
  group.weight = read_optional_integer(table, "weight", 1, qos::kWeightMax);
  group.stripe_count = read_optional_integer(table, "stripes", 1, kStripeCountMax);
  group.copy_count = read_optional_integer(table, "copies", kCopyCountMin, kCopyCountMax);
  group.is_assigned = table.get_boolean("assign", false);
}

void read_sizes(const Table& table, Group& group) {
  group.request_bytes = read_size(table, "request_size", kSectorBytes, kTransferBytesMax, 4096);
  if (group.request_bytes % kBlockBytes != 0 && !std::has_single_bit(group.request_bytes)) {
    table.reject_value("request_size", "must be 512, 1 KiB, 2 KiB or a multiple of 4 KiB");
  }
  group.is_prefilled = table.get_boolean("prefill", true);
  group.overwrite_count = table.get_integer("overwrites", 0, kOverwriteCountMax, 0);
  group.working_set_bytes =
      read_size(table, "working_set", kChunkBytes,
                kGroupBlockCountMax * group.get_block_bytes() / group.volume_count, {});
  group.size_bytes =
      read_size(table, "size", kBlockBytes, kVolumeBytesMax, group.working_set_bytes);
  group.size_bytes_max =
      read_size(table, "size_max", kBlockBytes, kVolumeBytesMax, group.size_bytes);
  if (group.size_bytes_max < group.size_bytes) {
    table.reject_value("size_max",
                       "must be at least size=" + config::format_size(group.size_bytes));
  }
  if (group.working_set_bytes < group.request_bytes || group.working_set_bytes > group.size_bytes) {
    table.reject_value("working_set", fmt::format("must be from request_size={} to size={}",
                                                  config::format_size(group.request_bytes),
                                                  config::format_size(group.size_bytes)));
  }
}

void read_request_mix(const Table& table, Group& group) {
  const std::uint64_t bytes_max =
      std::min<std::uint64_t>(group.working_set_bytes, kTransferBytesMax);
  SizeMix& mix = group.size_mix;
  const std::uint64_t small_bytes_max =
      read_size(table, "request_size_max", group.request_bytes, bytes_max, group.request_bytes);
  if (!std::has_single_bit(small_bytes_max / group.request_bytes))
    table.reject_value("request_size_max", "must be request_size times a power of 2");
  mix.doubling_count = std::countr_zero(small_bytes_max / group.request_bytes);
  if (table.has_key("large_request_size")) {
    mix.large_share = table.get_number("large_request_share", 0, 1);
    mix.large_multiple =
        read_size(table, "large_request_size", 2 * small_bytes_max, bytes_max, {}) /
        group.request_bytes;
  }
  if (mix.get_maximum() > 1 && table.has_key("hot_share"))
    table.reject_value("hot_share", "needs requests of one size");

  if (!table.has_key("operation")) return;
  group.metadata_operation = table.get_choice<Operation>(
      "operation", {{"trim", Operation::kTrim}, {"block-status", Operation::kBlockStatus}},
      Operation::kTrim);
  if (group.metadata_operation == Operation::kTrim &&
      (group.is_prefilled || group.overwrite_count > 0))
    table.reject_value("operation", "trim needs prefill = false and no overwrites");
  if (table.has_key("action")) table.reject_value("operation", "cannot be combined with action");
}

void read_load(const Table& table, Group& group) {
  group.rate_iops = table.get_number("rate_iops", 0, qos::kLimitIopsMax, 0);
  group.reservation_share = table.get_number("reservation_share", 0, kReservationShareMax, 0);
  group.depth = read_optional_integer(table, "depth", 1, kDepthMax);
  if (table.has_key("read_share")) group.read_share = table.get_number("read_share", 0, 1);
  group.volume_skew = table.get_number("volume_skew", 0, kSkewMax, 0);
  group.block_skew = table.get_number("block_skew", 0, kSkewMax, 0);
  group.is_sequential = table.get_boolean("sequential", false);

  if (group.depth.value_or(0) * group.request_bytes * group.size_mix.get_maximum() *
          group.volume_count >
      kGroupBufferBytesMax) {
    table.reject_value("depth", fmt::format("count * depth * request_size exceeds {} of buffers",
                                            config::format_size(kGroupBufferBytesMax)));
  }
  if (group.rate_iops > 0 && group.reservation_share > 0) {
    table.reject_value("rate_iops", "cannot be combined with reservation_share");
  }
  if (group.is_sequential && group.block_skew > 0) {
    table.reject_value("block_skew", "cannot be combined with sequential");
  }
  if (group.is_open_loop()) return;
  if (!group.depth) table.reject_value("name", "needs rate_iops, reservation_share or depth");
  if (group.volume_skew > 0) {
    table.reject_value("volume_skew", "needs rate_iops or reservation_share");
  }
  if (group.role == Role::kVictim) {
    table.reject_value("depth", "a closed loop has no bounded rate; set role = \"aggressor\"");
  }
}

void read_hot_spot(const Table& table, Group& group) {
  HotSpot& hot_spot = group.hot_spot;
  hot_spot.share = table.get_number("hot_share", 0, 1, 0);
  for (const char* key : {"hot_spot", "hot_interval", "hot_node"}) {
    if (hot_spot.share == 0 && table.has_key(key)) table.reject_value(key, "needs hot_share");
  }
  if (hot_spot.share == 0) return;
  if (!group.stripe_count || group.working_set_bytes / kChunkBytes % *group.stripe_count != 0 ||
      kChunkBytes % group.request_bytes != 0) {
    table.reject_value("hot_share",
                       "needs stripes, a working_set that is a multiple of stripes * 64 KiB, and a "
                       "request_size that divides 64 KiB");
  }
  hot_spot.stripe_count = *group.stripe_count;
  hot_spot.kind = table.get_choice<HotSpot::Kind>(
      "hot_spot", {{"stripe", HotSpot::Kind::kStripe}, {"block", HotSpot::Kind::kBlock}},
      hot_spot.kind);
  hot_spot.move_interval = read_duration(table, "hot_interval", 0s, kPhaseDurationMax, 0s);
  group.hot_node_number = read_optional_integer(table, "hot_node", 0, kNodeNumberMax);
}

void read_sparse_range(const Table& table, Group& group) {
  const bool is_aged = table.get_boolean("aged", false);
  if (!table.get_boolean("sparse", is_aged)) return;
  // With fewer blocks, so many would have recent updates that reads would rarely need a leaf.
  const std::uint64_t extent_bytes = std::max<std::uint64_t>(
      group.request_bytes * group.size_mix.get_small_maximum(), is_aged ? kChunkBytes / 2 : 0);
  if (!group.stripe_count || group.request_bytes < kBlockBytes || extent_bytes >= kChunkBytes ||
      !group.is_prefilled || group.hot_spot.share > 0) {
    table.reject_value("sparse",
                       "needs stripes, prefill, no hot_share, a request_size of at least 4 KiB and "
                       "a request_size_max below 64 KiB");
  }
  const std::uint64_t row_bytes = *group.stripe_count * SparseRange::kLeafBytes;
  const std::uint64_t offset_bytes =
      divide_rounding_up(group.working_set_bytes, row_bytes) * row_bytes;
  const std::uint64_t size_bytes_min = offset_bytes + row_bytes;
  if (group.size_bytes < size_bytes_min)
    table.reject_value("sparse", "needs a size of at least " + config::format_size(size_bytes_min));
  group.sparse_range = {
      .offset_bytes = offset_bytes,
      .extent_count = (group.size_bytes - offset_bytes) / row_bytes * *group.stripe_count,
      .extent_block_count = static_cast<std::uint32_t>(extent_bytes / kBlockBytes),
      .stripe_count = *group.stripe_count,
      .is_aged = is_aged};
  if (group.get_data_bytes() / kBlockBytes * group.volume_count > kGroupBlockCountMax) {
    table.reject_value("sparse", "gives the group more data than " +
                                     config::format_size(kGroupBlockCountMax * kBlockBytes));
  }
}

void read_client_behavior(const Table& table, Group& group) {
  group.burst_interval = read_duration(table, "burst_interval", 0s, kIntervalMax, 0s);
  group.burst_jitter = read_duration(table, "burst_jitter", 0s, group.burst_interval, 0s);
  if (group.burst_interval > 0s && !group.is_open_loop()) {
    table.reject_value("burst_interval", "needs rate_iops or reservation_share");
  }
  group.action = table.get_choice<PeriodicAction>("action",
                                                  {{"trim", PeriodicAction::kTrim},
                                                   {"reconnect", PeriodicAction::kReconnect},
                                                   {"stall", PeriodicAction::kStall}},
                                                  PeriodicAction::kNone);
  if (group.action != PeriodicAction::kNone) {
    group.action_interval = read_duration(table, "action_interval", 1us, kIntervalMax);
    if (group.role == Role::kVictim) table.reject_value("action", "needs role = \"aggressor\"");
  } else if (table.has_key("action_interval")) {
    table.reject_value("action_interval", "needs action");
  }
  group.has_own_context = table.get_boolean("own_context", false) ||
                          group.action == PeriodicAction::kReconnect ||
                          group.action == PeriodicAction::kStall;
  group.connection_count = table.get_integer("connections", 1, kConnectionCountMax, 1);
  group.sends_flushes = table.get_boolean("flush", false);
}

void read_own_client(const Table& table, const Scenario& scenario, Group& group) {
  group.has_own_client = table.get_boolean("own_client", false);
  const auto is_disabled = [&](std::string_view key) {
    const bool is_enabled = table.get_boolean(key, true);
    if (!is_enabled && !group.has_own_client) table.reject_value(key, "needs own_client");
    return !is_enabled;
  };
  group.skips_backoff = is_disabled("backoff");
  group.skips_pacing = is_disabled("pacing");
  group.falsifies_counters = is_disabled("true_counters");
  if (group.has_own_client && group.has_own_context) {
    table.reject_value("own_client",
                       "cannot be combined with own_context, or the action reconnect or stall");
  }
  for (const Group& other : scenario.groups) {
    if (other.has_own_client != group.has_own_client &&
        absl::c_find_first_of(group.worker_indexes, other.worker_indexes) !=
            group.worker_indexes.end()) {
      table.reject_value(
          "workers",
          fmt::format(
              "must not overlap those of group {}, because only one of the two has own_client",
              other.name));
    }
  }
}

Group read_group(const Table& table, const Scenario& scenario) {
  Group group;
  group.name = read_unique_name(table, scenario.groups);
  group.role = table.get_choice<Role>(
      "role", {{"victim", Role::kVictim}, {"aggressor", Role::kAggressor}}, Role::kVictim);
  group.volume_count = table.get_integer("count", 1, kGroupVolumeCountMax, 1);
  group.worker_indexes = table.get_cpu_list("workers", std::vector<unsigned>{0});
  if (group.worker_indexes.empty()) table.reject_value("workers", "must not be empty");
  read_volume_settings(table, group);
  read_sizes(table, group);
  read_request_mix(table, group);
  read_load(table, group);
  read_hot_spot(table, group);
  read_sparse_range(table, group);
  read_client_behavior(table, group);
  read_own_client(table, scenario, group);
  return group;
}

Fault read_fault(const Table& table, const Phase& phase) {
  const Duration earliest_time = phase.faults.empty() ? 0s : phase.faults.back().time;
  return {
      .time = read_duration(table, "at", earliest_time, phase.duration),
      .action = table.get_choice<FaultAction>("action", {{"kill", FaultAction::kKill},
                                                         {"pause", FaultAction::kPause},
                                                         {"resume", FaultAction::kResume},
                                                         {"start", FaultAction::kStart},
                                                         {"wipe", FaultAction::kWipe},
                                                         {"isolate", FaultAction::kIsolate},
                                                         {"reconnect", FaultAction::kReconnect}}),
      .node_number = static_cast<unsigned>(table.get_integer("node", 0, kNodeNumberMax))};
}

std::string read_earlier_phase(const Table& table, std::string_view key, const Scenario& scenario) {
  std::string name = table.get_string(key, "");
  if (!name.empty() && !contains_name(scenario.phases, name)) {
    table.reject_value(key, "must name an earlier phase");
  }
  return name;
}

Phase read_phase(const Table& table, const Scenario& scenario) {
  Phase phase;
  phase.name = read_unique_name(table, scenario.phases);
  phase.health_timeout = read_duration(table, "wait_healthy", 0s, kPhaseDurationMax, 0s);
  phase.warm_up = read_duration(table, "warm_up", 0s, kPhaseDurationMax, 500ms);
  phase.duration = read_duration(table, "duration", 1ms, kPhaseDurationMax);
  phase.drain_time = read_duration(table, "drain", 0s, kPhaseDurationMax, 1s);
  phase.read_share = table.get_number("read_share", 0, 1, 0.7);
  phase.rate_share = table.get_number("rate_share", kRateShareMin, 1, 1);

  std::vector<std::string> all_names;
  for (const Group& group : scenario.groups) all_names.push_back(group.name);
  phase.group_names = table.get_strings("groups", all_names);
  for (const std::string& name : phase.group_names) {
    if (!contains_name(scenario.groups, name)) {
      table.reject_value("groups", fmt::format("no group has the name {:?}", name));
    }
  }
  phase.has_windows = table.get_boolean("windows", false);
  if (phase.has_windows && phase.duration > LatencyTimeline::kDurationMax) {
    table.reject_value("windows", "needs a duration of at most " +
                                      config::format_duration(LatencyTimeline::kDurationMax));
  }
  phase.baseline = read_earlier_phase(table, "baseline", scenario);
  phase.load_phase = read_earlier_phase(table, "load_phase", scenario);
  if (!phase.load_phase.empty()) {
    phase.load_share = table.get_number("load_share", kLoadShareMin, kLoadShareMax);
  } else if (table.has_key("load_share")) {
    table.reject_value("load_share", "needs load_phase");
  }
  for (const Table& fault : table.get_tables("fault")) {
    phase.faults.push_back(read_fault(fault, phase));
  }
  return phase;
}

}  // namespace

std::string_view to_string(Role role) { return role == Role::kVictim ? "victim" : "aggressor"; }

std::string_view to_string(FaultAction action) {
  constexpr std::array kNames{"kill", "pause", "resume", "start", "wipe", "isolate", "reconnect"};
  return kNames[static_cast<std::size_t>(action)];
}

bool Fault::restores_node() const {
  return action == FaultAction::kResume || action == FaultAction::kStart ||
         action == FaultAction::kReconnect;
}

bool Fault::needs_partition_command() const {
  return action == FaultAction::kIsolate || action == FaultAction::kReconnect;
}

unsigned Scenario::get_worker_count() const {
  unsigned worker_count = 0;
  for (const Group& group : groups) {
    worker_count = std::max(worker_count, *absl::c_max_element(group.worker_indexes) + 1);
  }
  return worker_count;
}

std::vector<Fault> Scenario::list_faults() const {
  std::vector<Fault> faults;
  for (const Phase& phase : phases) absl::c_copy(phase.faults, std::back_inserter(faults));
  return faults;
}

Scenario read_scenario(const Table& root) {
  Scenario scenario;
  for (const Table& table : root.get_tables("group")) {
    scenario.groups.push_back(read_group(table, scenario));
  }
  for (const Table& table : root.get_tables("phase")) {
    scenario.phases.push_back(read_phase(table, scenario));
  }
  root.reject_unknown_keys();
  if (scenario.groups.empty()) root.reject_value("group", "a scenario needs a [[group]]");
  if (scenario.phases.empty()) root.reject_value("phase", "a scenario needs a [[phase]]");
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path) {
  std::string text = config::read_text_file(path);
  Scenario scenario = read_scenario(Table::parse_text(text, path));
  std::erase_if(text, std::not_fn(absl::ascii_isgraph));
  scenario.checksum = compute_checksum(std::as_bytes(std::span{text}));
  return scenario;
}

}  // namespace keel::bench
