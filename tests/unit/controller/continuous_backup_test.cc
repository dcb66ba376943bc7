#include "control_plane/controller/backup/continuous_backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/config/files.h"
#include "keel/status.h"
#include "support/temporary_directory.h"

namespace keel::controller {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ContinuousBackupTest : public testing::Test {
 protected:
  test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / ContinuousBackup::kFileName;
  const Backup base{Revision{1}, 0, {{"nodes/a", "1"}, {"tenants/a", "1"}}};
};

TEST_F(ContinuousBackupTest, FileThatEndsAnywhereInAnIncrementHasOneRevision) {
  const std::size_t base_bytes = save_backup_file(base, path);
  append_backup_increment({Revision{2}, 0, {{"tenants/a", ""}, {"tenants/b", "2"}}}, path);
  const decltype(base.records) expected{{"nodes/a", "1"}, {"tenants/b", "2"}};
  EXPECT_EQ(load_backup_file(path).records, expected);
  for (std::size_t size = file_size(path) - 2; size >= base_bytes; --size) {
    resize_file(path, size);
    const Backup loaded = load_backup_file(path);
    ASSERT_EQ(loaded.records, base.records) << size;
    ASSERT_EQ(loaded.revision, base.revision);
  }
}

TEST_F(ContinuousBackupTest, FileOfSeveralPartsKeepsEveryKeyAndValue) {
  Backup backup = base;
  for (char index = 0; index < 12; ++index)
    backup.records["tenants/\"\\\té" + std::to_string(index)] = std::string(1 << 20, index);
  const std::uint64_t byte_count = save_backup_file(backup, path);
  EXPECT_EQ(byte_count, file_size(path));
  EXPECT_TRUE(load_backup_file(path).records == backup.records);
}

TEST_F(ContinuousBackupTest, DamageBeforeTheLastIncrementIsReported) {
  save_backup_file(base, path);
  append_backup_increment({Revision{2}, 0, {{"tenants/b", "2"}}}, path);
  append_backup_increment({Revision{3}, 0, {{"tenants/c", "3"}}}, path);
  std::string text = config::read_text_file(path);
  ++text[text.find("tenants/b")];
  config::write_private_file(path, text);
  EXPECT_THAT([&] { load_backup_file(path); }, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST_F(ContinuousBackupTest, FileStaysBoundedAndHasTheLastChange) {
  constexpr std::size_t kValueBytes = 400 << 10;
  ContinuousBackup backup{directory.get_path()};
  backup.replace_records(base);
  for (std::uint64_t revision = 2; revision < 10; ++revision) {
    const std::string value(kValueBytes, static_cast<char>(revision));
    backup.add_increment({Revision{revision}, 0, {{"tenants/a", value}}});
    const TimePoint deadline = BootClock::now() + 2min;
    // A copy, because the file may grow while it is read.
    const std::filesystem::path copy_path = directory.get_path() / "copy";
    do {
      ASSERT_LT(BootClock::now(), deadline);
      std::this_thread::sleep_for(10ms);
      if (exists(path)) config::write_private_file(copy_path, config::read_text_file(path));
    } while (!exists(copy_path) || load_backup_file(copy_path).records.at("tenants/a") != value);
    EXPECT_LT(file_size(path), 6 * kValueBytes);
  }
}

TEST_F(ContinuousBackupTest, DatabaseWithOnlyNodesDoesNotReplaceAFileWithVolumes) {
  Backup backup = base;
  backup.records["volumes/default\ta"] = "1";
  save_backup_file(backup, path);
  ContinuousBackup{directory.get_path()}.replace_records(base);
  EXPECT_EQ(load_backup_file(path).records, backup.records);
}

TEST_F(ContinuousBackupTest, EmptyDatabaseDoesNotReplaceTheFile) {
  save_backup_file(base, path);
  ContinuousBackup{directory.get_path()}.replace_records({Revision{1}, 0, {{"leader", "1"}}});
  EXPECT_EQ(load_backup_file(path).records, base.records);
}

}  // namespace
}  // namespace keel::controller
