#include "front_ends/agent/client_process.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/config/files.h"

namespace keel::agent {
namespace {

TEST(ClientProcessTest, ProcessOutsideTheNamespaceRunsUntilAReboot) {
  const ClientProcess process{0, config::read_secret_file("/proc/sys/kernel/random/boot_id")};
  EXPECT_TRUE(process.is_running());
  EXPECT_EQ(std::ranges::count(list_ancestor_ids(), process.process_id), 0);
  EXPECT_FALSE((ClientProcess{0, "an earlier boot"}.is_running()));
}

}  // namespace
}  // namespace keel::agent
