#include "data_plane/client/block_cipher.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "common/reactor/reactor.h"
#include "data_plane/client/engine.h"

namespace keel::client {
namespace {

[[noreturn]] void create_cipher_at_descriptor_limit() {
  reactor::Reactor reactor;
  create_engine(reactor, {.preallocated_bytes = 0});
  wire::VolumeKey key{};
  key.front() = decltype(key)::value_type{1};
  const rlimit limit{};
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) _exit(1);
  const BlockCipher cipher{key};
  _exit(0);
}

TEST(BlockCipherTest, FirstVolumeOfAnEngineNeedsNoFileDescriptor) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process has not used libgcrypt yet.
  EXPECT_EXIT(create_cipher_at_descriptor_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace keel::client
