#include "node/node_config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "keel/status.h"
#include "support/temporary_directory.h"

namespace keel::node {
namespace {

constexpr char kRequiredKeys[] = R"(
name = "node0"
controllers = ["http://127.0.0.1:7400"]
token = "token"
)";

constexpr char kShardTable[] = R"(
[[shard]]
path = "a.store"
listen = "127.0.0.1:7500"
)";

class NodeConfigTest : public testing::Test {
 protected:
  NodeConfig load_config(const std::string& text) {
    const std::filesystem::path path = directory.get_path() / "node.toml";
    std::ofstream{path} << kRequiredKeys << text;
    return load_node_config(path);
  }

  void expect_rejected(const std::string& text, const std::string& expected_message) {
    EXPECT_THAT([&] { load_config(text); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(expected_message)));
  }

  test::TemporaryDirectory directory;
  const std::string shard = kShardTable;
};

TEST_F(NodeConfigTest, DefaultsToDurableMediaWithoutAProfile) {
  const NodeConfig config = load_config(shard);
  EXPECT_EQ(config.failure_domain, "node0");
  EXPECT_EQ(config.media, MediaKind::kFile);
  EXPECT_EQ(config.device_profile, std::nullopt);
  ASSERT_EQ(config.shards.size(), 1);
  EXPECT_EQ(config.shards[0].path, directory.get_path() / "a.store");
  EXPECT_EQ(config.shards[0].cpu, std::nullopt);
}

TEST_F(NodeConfigTest, ReadsOptionalKeys) {
  const NodeConfig config =
      load_config("media = 'ram'\ndevice_profile = 'nvme'\ncapacity_iops = 5000\nspin = false" +
                  shard + "size = '2 gb'\ncpu = 3");
  EXPECT_EQ(config.media, MediaKind::kRam);
  EXPECT_EQ(config.device_profile, media::kNvmeProfile);
  EXPECT_EQ(config.capacity_iops, 5000);
  EXPECT_FALSE(config.is_spinning);
  EXPECT_EQ(config.shards[0].size_bytes, std::uint64_t{2} << 30);
  EXPECT_EQ(config.shards[0].cpu, 3);
}

TEST_F(NodeConfigTest, StateDirectoryDefaultsToTheFirstOneOfTheSystemdUnit) {
  setenv("STATE_DIRECTORY", "/var/lib/keel:/var/lib/other", 1);
  EXPECT_EQ(load_config(shard).state_directory, "/var/lib/keel");
  EXPECT_EQ(load_config("state_directory = '/state'" + shard).state_directory, "/state");
  unsetenv("STATE_DIRECTORY");
  EXPECT_EQ(load_config(shard).state_directory, std::nullopt);
}

TEST_F(NodeConfigTest, ProfileTableReplacesValuesOfTheNvmeProfile) {
  media::DeviceProfile expected = media::kNvmeProfile;
  expected.write_latency = 200ms;
  EXPECT_EQ(load_config("[profile]\nwrite_latency = '200ms'" + shard).device_profile, expected);
}

TEST_F(NodeConfigTest, ErrorsNameTheCause) {
  expect_rejected("", "found 0 [[shard]] tables");
  expect_rejected(shard + shard, "another shard has this path");
  expect_rejected(shard + "[[shard]]\npath = 'b'\nlisten = '127.0.0.1:7500'", "this endpoint");
  expect_rejected("[[shard]]\npath = 'b'\nlisten = '0.0.0.0:7500'", "wildcard");
  expect_rejected(shard + "size = '1MiB'", "1 MiB is out of range");
  expect_rejected(shard + "cpus = 1", "cpus");
  expect_rejected("[profile]\nchannels = 0" + shard, "channels");
  expect_rejected("[profile]\nbandwidth = 0" + shard, "bandwidth");
  expect_rejected("device_profile = 'none'\n[profile]\nchannels = 1" + shard, "excludes");
}

TEST_F(NodeConfigTest, TransmitterNeedsXdpAndACpuOfItsOwn) {
  const std::string xdp_shard = "network = 'xdp'" + shard + "cpu = 1\nxdp_transmit_cpu = 2\n";
  const std::string second_shard = "[[shard]]\npath = 'b'\nlisten = '127.0.0.1:7501'\n";
  EXPECT_EQ(load_config(xdp_shard).shards[0].xdp_transmit_cpu, 2);
  expect_rejected(shard + "xdp_transmit_cpu = 2", "needs network");
  expect_rejected(xdp_shard + second_shard + "cpu = 2", "another polling thread");
  expect_rejected(xdp_shard + second_shard + "xdp_transmit_cpu = 2", "another polling thread");
}

}  // namespace
}  // namespace keel::node
