#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mount.h>

#include <csignal>
#include <deque>

#include "data_plane/media/file_device.h"
#include "data_plane/media/ram_device.h"
#include "keel/status.h"
#include "support/resource_limit.h"
#include "support/run_until.h"
#include "support/temporary_directory.h"
#include "unit/media/test_request.h"

namespace keel::media {
namespace {

using test::run_until;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t kMebibyte = 1 << 20;

struct MediaCase {
  const char* name;
  const char* parent_directory;
  decltype(&open_file_device) open_device;
};

constexpr MediaCase kFileCase{"file", "/var/tmp", open_file_device};
constexpr MediaCase kRamCase{"ram", "/dev/shm", open_ram_device};

void PrintTo(const MediaCase& media, std::ostream* stream) { *stream << media.name; }

class DeviceTest : public testing::TestWithParam<MediaCase> {
 protected:
  DeviceTest() {
    std::signal(SIGXFSZ, SIG_IGN);  // Some tests lower RLIMIT_FSIZE.
    reopen_device();
  }

  void reopen_device() {
    if (device != nullptr) reactor.remove_poller(*device);
    device.reset();
    device = GetParam().open_device(reactor, options);
    reactor.add_poller(*device);
  }

  void grow_device(std::uint64_t size_bytes) {
    device->request_size(size_bytes);
    run_until(reactor, [&] {
      return device->get_size_bytes() >= std::min(size_bytes, device->get_size_limit_bytes());
    });
  }

  TestRequest& submit_request(bool is_write, std::uint64_t block_index, std::uint32_t block_count) {
    TestRequest& request = requests.emplace_back(pool, is_write, block_index, block_count);
    device->submit(request);
    EXPECT_EQ(request.result, std::nullopt) << "submit() must not complete a request";
    return request;
  }

  bool wait_for_result(const TestRequest& request) {
    run_until(reactor, [&] { return request.result.has_value(); });
    return request.result == true;
  }

  void expect_written(std::uint64_t block_index, std::uint32_t block_count) {
    const TestRequest& read = submit_request(false, block_index, block_count);
    EXPECT_TRUE(wait_for_result(read));
    EXPECT_TRUE(read.has_written_contents()) << "block_index=" << block_index;
  }

  test::TemporaryDirectory directory{GetParam().parent_directory};
  DeviceOptions options{.path = directory.get_path() / "store",
                        .size_limit_bytes = 20 * kMebibyte,
                        .lock_timeout = 10s};
  reactor::Reactor reactor;
  BufferPool pool;
  std::deque<TestRequest> requests;
  std::unique_ptr<io::Device> device;
};

INSTANTIATE_TEST_SUITE_P(Media, DeviceTest, testing::Values(kFileCase, kRamCase));

TEST_P(DeviceTest, GrowsInWholeBlocksUpToItsLimit) {
  EXPECT_EQ(device->get_size_bytes(), 0);
  grow_device(kBlockBytes + 1);
  EXPECT_EQ(device->get_size_bytes(), 2 * kBlockBytes);
  grow_device(UINT64_MAX);
  EXPECT_EQ(device->get_size_bytes(), 20 * kMebibyte);
  EXPECT_EQ(file_size(options.path), 20 * kMebibyte);
}

TEST_P(DeviceTest, KeepsDataAndSizeAcrossAReopenWithALowerLimit) {
  grow_device(kMebibyte);
  ASSERT_TRUE(wait_for_result(submit_request(true, 3, io::kDeviceSegmentCountMax)));
  grow_device(2 * kMebibyte);
  options.size_limit_bytes = kMebibyte;
  reopen_device();
  EXPECT_EQ(device->get_size_bytes(), 2 * kMebibyte);
  EXPECT_EQ(device->get_size_limit_bytes(), 2 * kMebibyte);
  expect_written(3, io::kDeviceSegmentCountMax);
}

TEST_P(DeviceTest, ServesThousandsOfOutstandingRequests) {
  constexpr std::uint64_t kBlockCount = 2048;
  grow_device(kBlockCount * kBlockBytes);
  for (std::uint64_t index = 0; index < kBlockCount; ++index) submit_request(true, index, 1);
  for (const TestRequest& request : requests) ASSERT_TRUE(wait_for_result(request));
  for (std::uint64_t index = 0; index < kBlockCount; index += 64) expect_written(index, 64);
}

TEST_P(DeviceTest, FailedGrowthLowersTheLimitAndKeepsTheDeviceUsable) {
  grow_device(kMebibyte);
  const test::ScopedResourceLimit limit(RLIMIT_FSIZE, 10 * kMebibyte);
  grow_device(20 * kMebibyte);
  EXPECT_LE(device->get_size_limit_bytes(), 10 * kMebibyte);
  EXPECT_EQ(device->get_size_bytes(), device->get_size_limit_bytes());
  const std::uint64_t last_block_index = device->get_size_bytes() / kBlockBytes - 1;
  ASSERT_TRUE(wait_for_result(submit_request(true, last_block_index, 1)));
  expect_written(last_block_index, 1);
}

TEST_P(DeviceTest, GrowthResumesWhenSpaceIsFreed) {
  {
    const test::ScopedResourceLimit limit(RLIMIT_FSIZE, kMebibyte);
    grow_device(12 * kMebibyte);
    ASSERT_EQ(device->get_size_limit_bytes(), 0);
  }
  run_until(reactor, [&] { return device->get_size_limit_bytes() == 20 * kMebibyte; });
  EXPECT_EQ(device->get_size_bytes(), 12 * kMebibyte);
  ASSERT_TRUE(wait_for_result(submit_request(true, 12 * kMebibyte / kBlockBytes - 1, 1)));
}

TEST_P(DeviceTest, SecondOpenIsRefused) {
  options.lock_timeout = 10ms;
  EXPECT_THAT([&] { GetParam().open_device(reactor, options); },
              ThrowsMessage<Error>(HasSubstr(options.path.native() + " is in use")));
}

TEST_P(DeviceTest, DestructionCompletesNoRequest) {
  grow_device(4 * kMebibyte);
  for (std::uint64_t index = 0; index < 1000; ++index) submit_request(true, index, 1);
  device->poll(BootClock::now());
  reopen_device();
  reactor.run_once(0s);
  EXPECT_EQ(requests.back().result, std::nullopt);
}

class FileOnlyTest : public DeviceTest {};
INSTANTIATE_TEST_SUITE_P(Media, FileOnlyTest, testing::Values(kFileCase));

TEST_P(FileOnlyTest, ContinuesAShortWrite) {
  grow_device(kMebibyte);
  const TestRequest& write = submit_request(true, 0, 8);
  {
    // The kernel cuts a write off at this limit.
    const test::ScopedResourceLimit limit(RLIMIT_FSIZE, 3 * kBlockBytes);
    device->poll(BootClock::now());
    std::this_thread::sleep_for(20ms);
  }
  ASSERT_TRUE(wait_for_result(write));
  expect_written(0, 8);
}

TEST_P(FileOnlyTest, ReadBeyondATruncatedEndFails) {
  grow_device(kMebibyte);
  resize_file(options.path, 2 * kBlockBytes);
  EXPECT_FALSE(wait_for_result(submit_request(false, 0, 4)));
}

class RamOnlyTest : public DeviceTest {
 protected:
  // Writes the whole device, and returns the page faults of this thread meanwhile.
  long count_write_faults() {
    TestRequest request(pool, true, 0, 1);
    rusage before{}, after{};
    getrusage(RUSAGE_THREAD, &before);
    for (; request.offset_bytes < device->get_size_bytes(); request.offset_bytes += kBlockBytes) {
      device->submit(request);
      device->poll(kImmediately);
    }
    getrusage(RUSAGE_THREAD, &after);
    return after.ru_minflt - before.ru_minflt;
  }
};
INSTANTIATE_TEST_SUITE_P(Media, RamOnlyTest, testing::Values(kRamCase));

TEST_P(RamOnlyTest, OpensOnAFullFileSystemAfterAKillDuringGrowth) {
  reactor.remove_poller(*device);
  device.reset();
  const std::filesystem::path mount_point = directory.get_path();
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("tmpfs", mount_point.c_str(), "tmpfs", 0, "size=4m") != 0) {
    GTEST_SKIP() << "a small tmpfs needs the permission to mount";
  }
  reopen_device();
  grow_device(kMebibyte);
  EXPECT_TRUE(wait_for_result(submit_request(true, 255, 1)));
  // The size that a step of 2,048 blocks has until it is allocated.
  resize_file(options.path, 9 * kMebibyte + 2048);
  reopen_device();
  EXPECT_EQ(device->get_size_bytes(), kMebibyte);
  EXPECT_EQ(file_size(options.path), kMebibyte);
  expect_written(255, 1);
  umount2(mount_point.c_str(), MNT_DETACH);
}

TEST_P(RamOnlyTest, WritesCauseNoPageFaults) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer's shadow memory causes page faults";
#endif
  grow_device(20 * kMebibyte);
  // Of 5,120 pages. The first use of the test's own code may fault.
  EXPECT_LT(count_write_faults(), 10);
  reopen_device();
  EXPECT_LT(count_write_faults(), 10);
}

}  // namespace
}  // namespace keel::media
