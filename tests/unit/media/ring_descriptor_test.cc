#include <gtest/gtest.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>
#include <vector>

#include "common/reactor/file_descriptor.h"
#include "data_plane/media/file_device.h"
#include "support/temporary_directory.h"

namespace keel::media {
namespace {

// Creates and closes descriptors with the lowest unused numbers. ThreadSanitizer does not intercept
// memfd_create, so it keeps the accesses of a number's previous owner unless it saw the close.
std::vector<int> list_unused_descriptors() {
  std::vector<reactor::FileDescriptor> files;
  std::vector<int> descriptors(16);
  for (int& descriptor : descriptors)
    descriptor = files.emplace_back(memfd_create("unused", MFD_CLOEXEC)).get();
  return descriptors;
}

TEST(RingDescriptorTest, AnotherThreadReusesTheDescriptorsOfADestroyedDevice) {
  const test::TemporaryDirectory directory{"/var/tmp"};
  const std::vector<int> expected_descriptors = list_unused_descriptors();
  std::atomic<bool> is_destroyed = false;
  const std::jthread thread([&] {
    {
      reactor::Reactor reactor;
      open_file_device(reactor, {.path = directory.get_path() / "store"});
    }
    // A stronger memory order would synchronize the threads, and hide the report.
    is_destroyed.store(true, std::memory_order_relaxed);
  });
  while (!is_destroyed.load(std::memory_order_relaxed)) std::this_thread::yield();
  EXPECT_EQ(list_unused_descriptors(), expected_descriptors);
}

}  // namespace
}  // namespace keel::media
