#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <libnbd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "common/reactor/reactor.h"
#include "common/reactor/socket_setup.h"
#include "front_ends/nbd/export.h"
#include "unit/exports/memory_volume.h"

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
    reactor_.add_poller(scheduler_);
    reactor_.add_poller(volume_);
    thread_ = std::jthread([this] { reactor_.run_until_stopped(); });
    nbd_add_meta_context(handle_, LIBNBD_CONTEXT_BASE_ALLOCATION);
  }
  ~LibnbdTest() override {
    nbd_close(handle_);
    reactor_.stop();
  }

  void connect() { ASSERT_EQ(nbd_connect_unix(handle_, path_.c_str()), 0) << nbd_get_error(); }

  // Makes the volume a snapshot with the bases "1", "2" and so on.
  void add_base_snapshots(std::uint32_t count) {
    const auto add_snapshots = [&] {
      for (std::uint32_t id = 1; id <= count; ++id)
        volume_.base_snapshots.push_back({std::to_string(id), id});
    };
    reactor_.call(add_snapshots).get();
  }

  void exhaust_shared_memory() {
    const std::size_t size_bytes =
        exports::MemoryBudget::kPrivateBytes + exports::ServerOptions{}.shared_memory_bytes;
    reactor_.call([&] { neighbor_.charge(size_bytes); }).get();
  }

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

  // Alternating lengths and states, by context.
  using BlockStatus = std::map<std::string, std::vector<std::uint32_t>>;

  std::vector<std::uint32_t> get_block_status(std::uint64_t length, std::uint32_t flags = 0) {
    return query_contexts(length, flags)[LIBNBD_CONTEXT_BASE_ALLOCATION];
  }

  BlockStatus query_contexts(std::uint64_t length, std::uint32_t flags = 0) {
    BlockStatus result;
    const auto store_entries = [](void* result, const char* context, std::uint64_t,
                                  std::uint32_t* entries, std::size_t count, int*) {
      (*static_cast<BlockStatus*>(result))[context].assign(entries, entries + count);
      return 0;
    };
    EXPECT_EQ(nbd_block_status(handle_, length, 0, {store_entries, &result}, flags), 0);
    return result;
  }

  const std::filesystem::path path_ = "/tmp/keel-nbd-test-" + std::to_string(getpid()) + ".sock";
  reactor::Reactor reactor_;
  qos::CoreScheduler scheduler_;
  exports::Server server_{scheduler_, {.preallocated_bytes = 0}};
  exports::MemoryBudget::Share neighbor_{server_.get_memory_budget(), [] {}};
  exports::MemoryVolume volume_{kVolumeBytes};
  Export export_{server_, "disk é/1", volume_,
                 reactor_.adopt_listener(reactor::open_unix_listener(path_))};
  nbd_handle* handle_ = nbd_create();
  std::jthread thread_;
};

TEST_F(LibnbdTest, RoundTripsWithoutSharedMemory) {
  exhaust_shared_memory();
  connect();
  const std::vector<char> expected_bytes = generate_bytes(2 << 20);
  write_bytes(1, expected_bytes);
  std::vector<char> bytes(expected_bytes.size());
  int chunk_count = 0;
  const auto count_chunk = [](void* count, const void*, std::size_t, std::uint64_t, unsigned,
                              int*) {
    ++*static_cast<int*>(count);
    return 0;
  };
  EXPECT_EQ(nbd_pread_structured(handle_, bytes.data(), bytes.size(), 1,
                                 {count_chunk, &chunk_count}, LIBNBD_CMD_FLAG_DF),
            0);
  EXPECT_EQ(chunk_count, 1);
  EXPECT_TRUE(bytes == expected_bytes);
  check_round_trips();
}

TEST_F(LibnbdTest, RoundTripsWithoutSharedMemoryOrStructuredReplies) {
  exhaust_shared_memory();
  nbd_set_request_structured_replies(handle_, false);
  connect();
  check_round_trips();
}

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

TEST_F(LibnbdTest, SnapshotRefusesEveryChange) {
  add_base_snapshots(1);
  nbd_set_strict_mode(handle_, 0);
  connect();
  EXPECT_EQ(nbd_is_read_only(handle_), 1);
  const auto expect_refusal = [](int result) {
    EXPECT_EQ(result, -1);
    EXPECT_EQ(nbd_get_errno(), EPERM);
  };
  expect_refusal(nbd_pwrite(handle_, "x", 1, 0, 0));
  expect_refusal(nbd_trim(handle_, 4096, 0, 0));
  expect_refusal(nbd_zero(handle_, 4096, 0, LIBNBD_CMD_FLAG_NO_HOLE));
  EXPECT_THAT(read_bytes(0, 1), ElementsAre(0));
}

TEST_F(LibnbdTest, BlockStatusAnswersEachSelectedContext) {
  add_base_snapshots(3);
  for (const char* context :
       {"qemu:dirty-bitmap:2", "qemu:dirty-bitmap:3", "qemu:dirty-bitmap:4", "qemu:"})
    nbd_add_meta_context(handle_, context);
  connect();
  EXPECT_EQ(query_contexts(3 * 4096),
            (BlockStatus{{"base:allocation", {3 * 4096, kHole}},
                         {"qemu:dirty-bitmap:2", {4096, 1, 4096, 0, 4096, 1}},
                         {"qemu:dirty-bitmap:3", {4096, 1, 8192, 0}}}));
  // Both bitmaps have more extents than fit one reply.
  EXPECT_EQ(query_contexts(kVolumeBytes).size(), 3);
}

TEST_F(LibnbdTest, ListsABitmapForEachBaseButSelectsAtMostEightContexts) {
  add_base_snapshots(256);
  nbd_set_opt_mode(handle_, true);
  connect();
  nbd_add_meta_context(handle_, "qemu:dirty-bitmap:");
  EXPECT_EQ(nbd_opt_list_meta_context(handle_, {[](void*, const char*) { return 0; }}), 257);
  for (int id = 1; id <= 8; ++id)
    nbd_add_meta_context(handle_, ("qemu:dirty-bitmap:" + std::to_string(id)).c_str());
  ASSERT_EQ(nbd_opt_go(handle_), 0);
  EXPECT_NE(nbd_can_meta_context(handle_, LIBNBD_CONTEXT_BASE_ALLOCATION), 1);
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
