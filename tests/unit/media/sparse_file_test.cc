// Sparse files.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "data_plane/media/file_device.h"
#include "keel/status.h"
#include "support/temporary_directory.h"

namespace keel::media {
namespace {

class SparseFileTest : public testing::Test {
 protected:
  void create_sparse_file(std::uint64_t size_bytes) const {
    std::ofstream{options_.path}.close();
    resize_file(options_.path, size_bytes);
  }

  const test::TemporaryDirectory directory_{"/var/tmp"};
  DeviceOptions options_{.path = directory_.get_path() / "store"};
  reactor::Reactor reactor_;
};

TEST_F(SparseFileTest, HolesAreAllocated) {
  create_sparse_file(8 << 20);
  open_file_device(reactor_, options_);
  struct stat status {};
  ASSERT_EQ(stat(options_.path.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, status.st_size);
}

TEST_F(SparseFileTest, EmptyFileThatDoesNotFitIsRefused) {
  create_sparse_file(space(directory_.get_path()).capacity);
  EXPECT_THAT([&] { open_file_device(reactor_, options_); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("has holes")));
}

}  // namespace
}  // namespace keel::media
