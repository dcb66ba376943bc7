#include "data_plane/wire/capability.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <thread>

namespace keel::wire {
namespace {

// The destructor of an application's static or thread-local Volume may still open a channel.
TEST(CapabilityTest, SigningWorksWhileTheThreadExits) {
  NodeKey expected_key{};
  NodeKey key_at_exit{};
  std::thread([&] {
    thread_local const absl::Cleanup sign_at_exit = [&] {
      key_at_exit = derive_node_key({}, "node");
    };
    expected_key = derive_node_key({}, "node");
  }).join();
  EXPECT_EQ(key_at_exit, expected_key);
}

}  // namespace
}  // namespace keel::wire
