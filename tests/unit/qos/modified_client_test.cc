// The cap of a client that does not pace, on the model of cluster_model.h.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/qos/cluster_model.h"

namespace keel::qos {
namespace {

constexpr Settings kSettings{250, 3000, 125 * kMebibyte, 1};

// Returns the busiest second divided by the IOPS cap, without the second that a confinement takes.
double measure_cap_ratio(bool has_auditor, bool marks_first_parts) {
  ClusterModel cluster(4);
  if (!has_auditor) cluster.stop_auditor();
  const VolumeModel& volume = cluster.add_volume({.settings = kSettings,
                                                  .depth = 256,
                                                  .read_share = 1,
                                                  .is_paced = false,
                                                  .marks_first_parts = marks_first_parts});
  cluster.run_for(2500ms);
  return 1.0 * volume.get_completions().get_window_max(kImmediately + 1s) / kSettings.limit_iops;
}

TEST(ModifiedClientTest, KeepsItsCapWithAControllerAndTrueRequestCounts) {
  EXPECT_LE(measure_cap_ratio(/*has_auditor=*/true, /*marks_first_parts=*/true), 1.05);
}

TEST(ModifiedClientTest, KeepsItsCapWithoutAController) {
  const double ratio = measure_cap_ratio(/*has_auditor=*/false, /*marks_first_parts=*/true);
  test::expect_known_issue([&] { EXPECT_LE(ratio, 1.05); });
}

TEST(ModifiedClientTest, KeepsItsCapWithFalseRequestCounts) {
  const double ratio = measure_cap_ratio(/*has_auditor=*/true, /*marks_first_parts=*/false);
  test::expect_known_issue([&] { EXPECT_LE(ratio, 1.05); });
}

}  // namespace
}  // namespace keel::qos
