#include <cmath>

#include "common/config/files.h"
#include "control_plane/controller/controller_daemon.h"
#include "support/error_matchers.h"
#include "support/temporary_directory.h"

namespace keel::controller {
namespace {

ControllerConfig load_with_required_keys(const std::string& text) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "controller.toml";
  config::write_private_file(path, R"(
listen = "127.0.0.1:7400"
etcd_urls = ["http://127.0.0.1:2379/"]
tokens_file = "tokens.toml"
cluster_keys_file = "cluster.keys"
cluster_secret = "secret"
)" + text);
  return load_controller_config(path);
}

constexpr char kTier[] = R"(
[[tiers]]
name = "standard"
limit_iops = 500
limit_bandwidth = "50 MiB"
p99_budget = "20ms"
)";

TEST(ControllerConfigTest, DefaultsAreSafe) {
  const ControllerConfig config = load_with_required_keys("");
  EXPECT_THAT(config.etcd_urls, testing::ElementsAre("http://127.0.0.1:2379"));
  EXPECT_EQ(config.policy.space_overcommit, 1);
  EXPECT_EQ(config.policy.replacement_timeout, 10min);
}

TEST(ControllerConfigTest, TierReplacesTheDefaultOfItsName) {
  const Policy policy = load_with_required_keys(std::string{"space_overcommit = inf"} + kTier +
                                                "reservation_iops = 5")
                            .policy;
  EXPECT_TRUE(std::isinf(policy.space_overcommit));
  ASSERT_EQ(policy.tiers.size(), 3);
  EXPECT_EQ(policy.tiers[0].qos, (qos::Settings{5, 500, 50 << 20, 1}));
  EXPECT_EQ(policy.tiers[0].p99_budget_us, 20'000);
}

TEST(ControllerConfigTest, InconsistentValuesAreRejected) {
  EXPECT_ERROR(load_with_required_keys(std::string{kTier} + "reservation_iops = 501"),
               kInvalidArgument, "exceeds limit_iops=500");
  EXPECT_ERROR(load_with_required_keys("default_tier = 'gold'"), kInvalidArgument, "default_tier");
  EXPECT_ERROR(load_with_required_keys("node_timeout = '1h'"), kInvalidArgument,
               "at least node_timeout");
  EXPECT_ERROR(load_with_required_keys("space_overcomit = 2"), kInvalidArgument, "space_overcomit");
}

}  // namespace
}  // namespace keel::controller
