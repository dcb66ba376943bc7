#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "front_ends/agent/agent_client.h"
#include "front_ends/agent/agent_daemon.h"
#include "front_ends/agent/export_address.h"
#include "front_ends/agent/state_store.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class AgentTest : public testing::Test {
 protected:
  AgentTest() { create_directory(directory_); }
  ~AgentTest() override { remove_all(directory_); }

  AgentConfig load_config(const std::string& extra_lines) const {
    std::ofstream(directory_ / "agent.toml") << "name = 'host'\n"
                                                "controllers = ['http://127.0.0.1:7400']\n"
                                                "token = 'secret'\n"
                                                "state_directory = 'state'\n"
                                             << extra_lines;
    return load_agent_config(directory_ / "agent.toml");
  }

  const std::filesystem::path directory_ = "/tmp/keel-agent-test-" + std::to_string(getpid());
  const std::filesystem::path fallback_directory_ = get_fallback_directory(directory_);
  const AttachmentRecord record_{"../data é\"", VolumeId{~std::uint64_t{0}}, LeaseEpoch{7}, 512};
};

TEST_F(AgentTest, SocketsDefaultToTheStateDirectory) {
  const AgentConfig config = load_config("");
  EXPECT_EQ(config.socket_directory, directory_ / "state");
  EXPECT_EQ(config.control_socket, directory_ / "state/agent.sock");
  EXPECT_EQ(config.core_count, 1);
}

TEST_F(AgentTest, SocketDirectoryMustLeaveRoomForAnExportsFileName) {
  const std::string longest = "/" + std::string(kSocketDirectoryBytesMax - 1, 'x');
  const AgentConfig config = load_config("socket_directory = '" + longest + "'");
  EXPECT_EQ(get_socket_path(config.socket_directory, VolumeId{1}, Protocol::kNbd).native().size(),
            kSocketPathBytesMax);
  EXPECT_THAT([&] { load_config("socket_directory = '" + longest + "x'"); },
              ThrowsMessage<Error>(HasSubstr("socket_directory")));
}

TEST_F(AgentTest, CpusAndCoreCountExcludeEachOther) {
  EXPECT_THAT(load_config("cpus = '2-3'").cpus, ElementsAre(2, 3));
  EXPECT_THAT([&] { load_config("cpus = '2-3'\ncore_count = 2"); },
              ThrowsMessage<Error>(HasSubstr("core_count")));
}

TEST_F(AgentTest, OnlyTheSameStateDirectoryProvesThatItsPreviousAgentHasExited) {
  const std::string lock_id = StateStore(directory_ / "state", fallback_directory_).get_lock_id();
  std::filesystem::copy(directory_ / "state", directory_ / "copy");
  EXPECT_EQ(StateStore(directory_ / "state", fallback_directory_).get_lock_id(), lock_id);
  EXPECT_NE(StateStore(directory_ / "copy", fallback_directory_).get_lock_id(), lock_id);
}

TEST_F(AgentTest, UriEscapesThePath) {
  EXPECT_EQ(format_uri("/a b/é&%+.sock"), "nbd+unix:///?socket=/a%20b/%C3%A9%26%25%2B.sock");
}

TEST_F(AgentTest, IdentityAndRecordsSurviveARestart) {
  std::string agent_id;
  {
    const StateStore store(directory_, fallback_directory_);
    agent_id = store.get_agent_id();
    store.save_record(record_);
    store.save_record({"removed", VolumeId{2}, LeaseEpoch{1}, 512});
    store.remove_record(VolumeId{2});
  }
  const StateStore store(directory_, fallback_directory_);
  EXPECT_EQ(store.get_agent_id(), agent_id);
  EXPECT_THAT(store.load_records(), ElementsAre(record_));
  EXPECT_NE(StateStore(directory_ / "other", fallback_directory_).get_agent_id(), agent_id);
}

TEST_F(AgentTest, HandoverSurvivesARestartAlthoughItsSaveFailed) {
  const StateStore store(directory_, fallback_directory_);
  const std::filesystem::path path = directory_ / "ffffffffffffffff.attachment";
  const auto fail_save = [&](bool has_handed_over) {
    AttachmentRecord record = record_;
    record.has_handed_over = has_handed_over;
    rename(path, directory_ / "copy");
    create_directory(path);  // No file can replace it.
    EXPECT_THROW(store.save_record(record), Error);
    remove(path);
    rename(directory_ / "copy", path);
    EXPECT_THAT(store.load_records(), ElementsAre(record));
  };
  store.save_record(record_);
  for (const bool has_handed_over : {true, false, true}) fail_save(has_handed_over);
  store.save_record(record_);
  EXPECT_THAT(store.load_records(), ElementsAre(record_));
  fail_save(true);
  store.remove_record(record_.volume_id);
  EXPECT_TRUE(is_empty(fallback_directory_));
}

TEST_F(AgentTest, DamagedRecordDoesNotHideTheOthers) {
  const StateStore store(directory_, fallback_directory_);
  store.save_record(record_);
  std::ofstream(directory_ / "0000000000000002.attachment") << "{\"volume_name\":";
  EXPECT_THAT(store.load_records(), ElementsAre(record_));
}

TEST_F(AgentTest, SecondAgentCannotUseTheSameStateDirectory) {
  const StateStore store(directory_, fallback_directory_);
  EXPECT_THAT([&] { StateStore(directory_, fallback_directory_); },
              ThrowsMessage<Error>(HasSubstr("another agent")));
}

TEST_F(AgentTest, ClientNamesTheSocketOfAMissingAgent) {
  EXPECT_THAT([&] { AgentClient(directory_ / "missing.sock", {}).list_attachments(); },
              ThrowsMessage<Error>(HasSubstr("missing.sock")));
}

}  // namespace
}  // namespace keel::agent
