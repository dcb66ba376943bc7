#include "control_plane/api/json.h"

#include "control_plane/api/lease.h"
#include "control_plane/api/volume.h"
#include "support/control_messages.h"
#include "support/error_matchers.h"

namespace keel::api {
namespace {

TEST(JsonTest, LeaseSurvivesARoundTrip) {
  wire::StripeGrant grant{
      .signature = {0, 1, 255}, .membership_version = 3, .needs_inspection = true};
  grant.capability = {VolumeId{~0ULL}, Revision{9}, LeaseEpoch{2}, 1, 4, 2, 77, {1, 2, 3, 4}};
  grant.capability.members[3] = {MemberId{1ULL << 63}, StoreId{5}};
  grant.endpoints = {parse_endpoint("192.0.2.1:7000"), parse_endpoint("[2001:db8::1]:1")};
  const wire::Lease lease{VolumeId{1}, LeaseEpoch{2}, 512, {7, 8}, true, {grant}};

  const auto decoded = decode_json<wire::Lease>(encode_json(lease));
  EXPECT_EQ(decoded.stripes, lease.stripes);
  EXPECT_EQ(decoded.volume_key, lease.volume_key);
  EXPECT_TRUE(decoded.is_takeover);

  wire::LeaseReport report = test::make_clean_report(lease, 5);
  report.is_releasable = true;
  report.stripes.push_back({.lost_member_ids = {MemberId{3}}, .swap_membership_version = 0});
  EXPECT_EQ(decode_json<wire::LeaseReport>(encode_json(report)), report);
}

TEST(JsonTest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "malformed JSON"},
      {R"({"size_bytes": 1e999})", "malformed JSON"},
      {"[]", "$: expected an object"},
      {R"({"name": 1})", "$.name: expected a string"},
      {R"({"size_bytes": -512})", "$.size_bytes: expected an integer"},
      {R"({"size_bytes": 1.5})", "$.size_bytes: expected an integer"},
      {R"({"stripe_count": 4294967297})", "from 0 to 4294967295"},
      {R"({"limit_iop": 5})", "no keys other than name, size_bytes"}};
  for (const auto& test_case : cases)
    EXPECT_ERROR(decode_json<CreateVolumeRequest>(test_case.first), kInvalidArgument,
                 test_case.second);
  EXPECT_ERROR(decode_json<Heartbeat>(R"({"stores": [{"store_id": "12"}]})"), kInvalidArgument,
               "$.stores[].store_id: expected 16 hexadecimal digits");
}

TEST(JsonTest, ResultsMayHaveUnknownKeys) {
  EXPECT_EQ(decode_json<VolumeInfo>(R"({"health": "degraded", "color": 1})").health,
            Health::kDegraded);
}

}  // namespace
}  // namespace keel::api
