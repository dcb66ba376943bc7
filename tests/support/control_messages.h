#pragma once

#include <fmt/format.h>

#include "control_plane/api/heartbeat.h"
#include "data_plane/wire/lease.h"

namespace keel::test {

inline constexpr std::uint64_t kGiB = std::uint64_t{1} << 30;

// Returns the heartbeat of "node-<node_index>", with one store of 200,000 IOPS and 1 TiB. Nothing
// connects to its endpoint unless a controller holds a volume for repair.
inline api::Heartbeat make_heartbeat(unsigned node_index) {
  return {.node_name = fmt::format("node-{}", node_index),
          .instance_id = 1,
          .stores = {{.store_id = StoreId{node_index + 1},
                      .generation = 1,
                      .endpoint = parse_endpoint(fmt::format("127.0.0.1:{}", 10'000 + node_index)),
                      .capacity_iops = 200'000,
                      .capacity_bytes = 1024 * kGiB}}};
}

// Returns a report in which every stripe is clean.
inline wire::LeaseReport make_clean_report(const wire::Lease& lease, std::uint64_t report_number) {
  return {.volume_id = lease.volume_id,
          .lease_epoch = lease.lease_epoch,
          .report_number = report_number,
          .stripes = {lease.stripes.size(), {.is_clean = true, .is_available = true}}};
}

}  // namespace keel::test
