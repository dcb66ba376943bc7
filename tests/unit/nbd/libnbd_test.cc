#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <libnbd.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <thread>

#include "nbd/export.h"
#include "reactor/reactor.h"
#include "unit/nbd/memory_volume.h"

// The server on a real socket, against an independent implementation of the protocol.

namespace keel::nbd {
namespace {

using testing::ElementsAre;

constexpr std::size_t kVolumeBytes = (40 << 20) + 512;
constexpr std::uint32_t kHole = LIBNBD_STATE_HOLE | LIBNBD_STATE_ZERO;

std::vector<char> generate_bytes(std::size_t size_bytes) {
  std::vector<char> bytes(size_bytes);
  std::ranges::generate(bytes, std::minstd_rand(size_bytes));
  return bytes;
}

class LibnbdTest : public testing::Test {
 protected:
  LibnbdTest() {
    reactor_.add_poller(server_);
    reactor_.add_poller(volume_);
    thread_ = std::jthread([this] { reactor_.run(); });
    nbd_add_meta_context(handle_, LIBNBD_CONTEXT_BASE_ALLOCATION);
  }
  ~LibnbdTest() override {
    nbd_close(handle_);
    reactor_.stop();
  }

  void connect() { ASSERT_EQ(nbd_connect_unix(handle_, path_.c_str()), 0) << nbd_get_error(); }

  void write_bytes(std::uint64_t offset, const std::vector<char>& bytes) {
    ASSERT_EQ(nbd_pwrite(handle_, bytes.data(), bytes.size(), offset, LIBNBD_CMD_FLAG_FUA), 0)
        << nbd_get_error();
  }

  std::vector<char> read_bytes(std::uint64_t offset, std::size_t size_bytes) {
    std::vector<char> bytes(size_bytes, '?');
    EXPECT_EQ(nbd_pread(handle_, bytes.data(), size_bytes, offset, 0), 0) << nbd_get_error();
    return bytes;
  }

  void check_round_trips() {
    for (const std::size_t size_bytes : {1, 4096, 65'535, 65'536, 70'001, 32 << 20}) {
      const std::vector<char> bytes = generate_bytes(size_bytes);
      write_bytes(kVolumeBytes - size_bytes, bytes);
      EXPECT_TRUE(read_bytes(kVolumeBytes - size_bytes, size_bytes) == bytes) << size_bytes;
    }
    EXPECT_EQ(nbd_flush(handle_, 0), 0);
    EXPECT_EQ(nbd_shutdown(handle_, 0), 0);
  }

  // Returns alternating lengths and states.
  std::vector<std::uint32_t> get_block_status(std::uint64_t length, std::uint32_t flags = 0) {
    std::vector<std::uint32_t> result;
    const auto store_entries = [](void* result, const char*, std::uint64_t, std::uint32_t* entries,
                                  std::size_t count, int*) {
      static_cast<std::vector<std::uint32_t>*>(result)->assign(entries, entries + count);
      return 0;
    };
    EXPECT_EQ(nbd_block_status(handle_, length, 0, {store_entries, &result}, flags), 0);
    return result;
  }

  const std::filesystem::path path_ = "/tmp/keel-nbd-test-" + std::to_string(getpid()) + ".sock";
  reactor::Reactor reactor_;
  Server server_{{.preallocated_bytes = 0}};
  MemoryVolume volume_{kVolumeBytes};
  Export export_{server_, "disk é/1", volume_, reactor_.listen_unix(path_)};
  nbd_handle* handle_ = nbd_create();
  std::jthread thread_;
};

TEST_F(LibnbdTest, AdvertisesItsFeaturesAndBlockSizes) {
  connect();
  EXPECT_EQ(nbd_get_size(handle_), kVolumeBytes);
  EXPECT_EQ(nbd_is_read_only(handle_), 0);
  for (const auto has_feature : {nbd_can_flush, nbd_can_fua, nbd_can_trim, nbd_can_zero, nbd_can_df,
                                 nbd_can_fast_zero, nbd_can_multi_conn, nbd_can_cache}) {
    EXPECT_EQ(has_feature(handle_), 1);
  }
  EXPECT_EQ(nbd_get_block_size(handle_, LIBNBD_SIZE_MINIMUM), 1);
  EXPECT_EQ(nbd_get_block_size(handle_, LIBNBD_SIZE_PREFERRED), 4096);
  EXPECT_EQ(nbd_get_block_size(handle_, LIBNBD_SIZE_MAXIMUM), 32 << 20);
  EXPECT_EQ(nbd_cache(handle_, 4096, 0, 0), 0);
}

TEST_F(LibnbdTest, ListedNameSelectsTheExport) {
  nbd_set_opt_mode(handle_, true);
  connect();
  std::string name;
  const auto store_name = [](void* result, const char* listed_name, const char*) {
    *static_cast<std::string*>(result) = listed_name;
    return 0;
  };
  ASSERT_EQ(nbd_opt_list(handle_, {store_name, &name}), 1);
  EXPECT_EQ(name, "disk é/1");
  nbd_set_export_name(handle_, name.c_str());
  EXPECT_EQ(nbd_opt_info(handle_), 0);
  EXPECT_EQ(nbd_opt_go(handle_), 0);
}

TEST_F(LibnbdTest, TransfersAnySizeWithStructuredReplies) {
  connect();
  ASSERT_EQ(nbd_get_structured_replies_negotiated(handle_), 1);
  check_round_trips();
}

// Without handshake flags, libnbd uses NBD_OPT_EXPORT_NAME and expects the padding.
TEST_F(LibnbdTest, TransfersAnySizeWithExportNameAndSimpleReplies) {
  nbd_set_handshake_flags(handle_, 0);
  connect();
  ASSERT_EQ(nbd_get_structured_replies_negotiated(handle_), 0);
  check_round_trips();
}

TEST_F(LibnbdTest, ZeroingMakesAHoleUnlessTheClientForbidsIt) {
  constexpr std::uint32_t kLength = 9 << 20;
  connect();
  write_bytes(0, generate_bytes(3 * kLength));
  ASSERT_EQ(nbd_zero(handle_, kLength, 0, LIBNBD_CMD_FLAG_FAST_ZERO), 0);
  ASSERT_EQ(nbd_zero(handle_, kLength, kLength, LIBNBD_CMD_FLAG_NO_HOLE), 0);
  ASSERT_EQ(nbd_trim(handle_, kLength, 2 * kLength, 0), 0);

  EXPECT_TRUE(read_bytes(0, 3 * kLength) == std::vector<char>(3 * kLength));
  EXPECT_THAT(get_block_status(3 * kLength),
              ElementsAre(kLength, kHole, kLength, 0, kLength, kHole));
  EXPECT_THAT(get_block_status(3 * kLength, LIBNBD_CMD_FLAG_REQ_ONE), ElementsAre(kLength, kHole));
}

TEST_F(LibnbdTest, StructuredErrorLeavesTheConnectionUsable) {
  nbd_set_strict_mode(handle_, 0);
  connect();
  char byte = 0;
  EXPECT_EQ(nbd_pread(handle_, &byte, 1, kVolumeBytes, 0), -1);
  EXPECT_EQ(nbd_get_errno(), EINVAL);
  EXPECT_EQ(nbd_pwrite(handle_, &byte, 1, kVolumeBytes, 0), -1);
  EXPECT_EQ(nbd_get_errno(), ENOSPC);
  EXPECT_THAT(read_bytes(0, 1), ElementsAre(0));
}

}  // namespace
}  // namespace keel::nbd
