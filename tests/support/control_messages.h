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

// Returns a report in which every stripe is clean, and confirmed in the generations of `lease`.
inline wire::LeaseReport make_clean_report(const wire::Lease& lease, std::uint64_t report_number) {
  wire::LeaseReport report{.volume_id = lease.volume_id,
                           .lease_epoch = lease.lease_epoch,
                           .report_number = report_number};
  for (const wire::StripeGrant& grant : lease.stripes) {
    report.stripes.push_back({.is_clean = true,
                              .is_available = true,
                              .excluded_slots = grant.capability.get_layout().get_witnesses()});
    std::copy_n(grant.first_generations.begin(), kMemberCountMax,
                report.stripes.back().confirmed_generations.begin());
  }
  return report;
}

}  // namespace keel::test
