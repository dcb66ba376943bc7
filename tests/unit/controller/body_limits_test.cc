#include "control_plane/controller/server/body_limits.h"

#include "control_plane/api/heartbeat.h"
#include "control_plane/api/json.h"
#include "control_plane/api/lease.h"
#include "support/error_matchers.h"

namespace keel::controller {
namespace {

std::string repeat_to_size_limit(const std::string& text) {
  std::string body;
  while (body.size() + text.size() <= kReportBodyBytesMax) body += text;
  return body;
}

// Default values have the shortest text, and so give the most values for each byte.
TEST(BodyLimitsTest, ValidReportsReachTheSizeLimitBeforeTheValueLimits) {
  std::vector<api::HolderReport> reports(10);
  for (api::HolderReport& report : reports) report.report.stripes.resize(32);
  EXPECT_NO_THROW(check_json_value_count(repeat_to_size_limit(api::encode_json(reports))));
  api::Heartbeat heartbeat;
  heartbeat.inventories.emplace_back().entries.resize(100);
  EXPECT_NO_THROW(check_json_value_count(repeat_to_size_limit(api::encode_json(heartbeat))));
}

TEST(BodyLimitsTest, OnlyLargeBodiesAreRefusedAboveTheTotal) {
  std::atomic<std::uint64_t> total_bytes = 0;
  {
    const BodyReservation reservation{total_bytes, BodyReservation::kTotalBytesMax};
    EXPECT_ERROR(BodyReservation(total_bytes, kBodyBytesMax + 1), kUnavailable, "retry later");
    EXPECT_NO_THROW(BodyReservation(total_bytes, kBodyBytesMax));
  }
  EXPECT_EQ(total_bytes, 0);
}

}  // namespace
}  // namespace keel::controller
