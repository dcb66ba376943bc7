#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <set>

#include "backup/copy/deletion.h"
#include "backup/copy/download.h"
#include "backup/copy/upload.h"
#include "keel/status.h"
#include "unit/backup/memory_bucket.h"

namespace keel::backup {
namespace {

constexpr UploadPolicy kPolicy{.pack_bytes = 512,
                               .segment_bytes = 1024,
                               .segment_bytes_max = 4096,
                               .segment_pack_count_max = 10,
                               .checkpoint_interval = 0s};
constexpr std::uint64_t kVolumeBytes = 8192;

struct Backup {
  api::BackupInfo info;
  MemoryVolume snapshot;
};

class CopyTest : public testing::Test {
 protected:
  CopyTest() { volume.blocks.resize(kVolumeBytes); }

  void write_range(const Range& range, bool is_trim = false) {
    for (MemoryVolume::Block& block : volume.get_blocks(range))
      block = {std::byte(is_trim ? 0 : 1 + random() % 255), last_snapshot_id};
  }

  Backup take_snapshot() {
    return {{.backup_id = fmt::format("{:016x}", ++last_snapshot_id),
             .members = {{.snapshot_id = SnapshotId{last_snapshot_id},
                          .size_bytes = volume.blocks.size()}}},
            volume};
  }

  void upload_backup(Backup& backup, std::vector<api::BackupMember> bases) {
    UploadRequest request{backup.info.backup_id, ++attempt_number,     {},
                          std::move(bases),      [](std::uint64_t) {}, kPolicy};
    for (const api::BackupMember& base : request.bases)
      request.base_snapshots.push_back({.id = static_cast<std::uint32_t>(base.snapshot_id)});
    api::BackupMember& member = backup.info.members.front();
    if (member.index_id.empty()) upload_volume(bucket, backup.snapshot, request, member);
    delete_checkpoints(bucket, backup.info.backup_id, member.lineage_id);
  }

  const api::BackupMember& create_backup() {
    Backup backup = take_snapshot();
    upload_backup(backup,
                  backups.empty() ? decltype(backup.info.members){} : backups.back().info.members);
    return backups.emplace_back(std::move(backup)).info.members.front();
  }

  // Repeats `action` until it succeeds. Its first attempts fail after a few requests.
  void run_with_failures(const std::function<void()>& action) {
    for (std::atomic<std::int64_t> count = random() % 30;; count = random() % 200) {
      store.before_request = [&] {
        if (--count < 0) throw Error(StatusCode::kUnavailable, "injected");
      };
      try {
        action();
        break;
      } catch (const Error& error) {
        if (error.get_code() != StatusCode::kUnavailable) throw;
      }
    }
    store.before_request = [] {};
  }

  void expect_restorable(const Backup& backup) {
    MemoryVolume restored;
    restored.blocks.resize(backup.snapshot.blocks.size());
    std::vector<std::uint64_t> reports{0};
    run_with_failures([&] {
      // The controllers may lack the last reports.
      reports.resize(1 + random() % reports.size());
      download_volume(bucket, backup.info.members.front(), &restored, reports.back(),
                      [&](std::uint64_t done_bytes) { reports.push_back(done_bytes); });
    });
    EXPECT_TRUE(restored.has_same_values(backup.snapshot)) << backup.info.backup_id;
  }

  void expect_no_unneeded_pack() {
    const VolumeKeys keys{VolumeId{}};
    std::set<std::string> expected_keys;
    for (const Backup& backup : backups)
      for (const PackReference& pack : bucket.read_index(backup.info.members.front()).list_packs())
        expected_keys.insert(keys.get_pack_key(pack));
    EXPECT_EQ(bucket.list_keys(keys.pack_prefix),
              std::vector(expected_keys.begin(), expected_keys.end()));
  }

  void change_randomly() {
    if (random() % 8 == 0) volume.blocks.resize(volume.blocks.size() + random() % 1000);
    for (auto count = random() % 5; count > 0; --count) {
      const std::uint64_t offset = random() % volume.blocks.size();
      const std::uint64_t length = 1 + random() % (random() % 3 == 0 ? 5000 : 50);
      write_range({offset, std::min(length, volume.blocks.size() - offset)}, random() % 4 == 0);
    }
  }

  std::mt19937_64 random{1};
  MemoryStore store;
  const ObjectCipher cipher{{"secret"}};
  Bucket bucket{store, cipher, {}, /*transfer_count_max=*/1};
  MemoryVolume volume;
  std::uint32_t last_snapshot_id = 0;
  std::uint32_t attempt_number = 0;
  std::vector<Backup> backups;
};

TEST_F(CopyTest, InterruptedBackupsRestoreAfterAnyDeletions) {
  bucket.transfer_count_max = 3;
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    change_randomly();
    Backup backup = take_snapshot();
    run_with_failures([&] {
      // An attempt may have another base than the previous one, or none.
      std::vector<api::BackupMember> bases;
      for (const Backup& base : backups)
        if (random() % 8 != 0) bases.push_back(base.info.members.front());
      upload_backup(backup, bases);
    });
    backups.push_back(std::move(backup));
    if (backups.size() > 3) {
      const auto deleted = backups.begin() + static_cast<int>(random() % backups.size());
      run_with_failures([&] { delete_backup(bucket, deleted->info); });
      backups.erase(deleted);
      expect_no_unneeded_pack();
    }
    expect_restorable(backups.front());
    expect_restorable(backups.back());
  }
}

TEST_F(CopyTest, UploadsFollowTheChangesAndSpaceStaysBounded) {
  write_range({0, kVolumeBytes});
  create_backup();
  std::uint64_t uploaded_bytes = 0;
  constexpr std::uint64_t kRoundCount = 200;
  constexpr std::uint64_t kChangedBytes = 200;
  for (std::uint64_t round = 0; round < kRoundCount; ++round) {
    write_range({random() % (kVolumeBytes - kChangedBytes), kChangedBytes});
    const api::BackupMember& member = create_backup();
    uploaded_bytes += member.uploaded_bytes;
    ASSERT_LT(member.stored_bytes, 2.1 * kVolumeBytes);
  }
  EXPECT_LT(uploaded_bytes, 3 * kRoundCount * kChangedBytes);
  write_range({0, kVolumeBytes}, /*is_trim=*/true);
  EXPECT_EQ(create_backup().stored_bytes, 0);
}

TEST_F(CopyTest, AppendedDataRewritesNoFullSegment) {
  for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += 2 * kPolicy.segment_bytes) {
    write_range({offset, 2 * kPolicy.segment_bytes});
    EXPECT_LT(create_backup().uploaded_bytes, 2.2 * kPolicy.segment_bytes);
  }
  expect_restorable(backups.back());
}

TEST_F(CopyTest, CheckpointOfAnotherSnapshotIsIgnored) {
  write_range({0, kVolumeBytes});
  Backup backup = take_snapshot();
  store.before_request = [&] {
    if (store.objects.size() == 10) throw Error(StatusCode::kUnavailable, "injected");
  };
  EXPECT_THROW(upload_backup(backup, {}), Error);
  store.before_request = [] {};
  write_range({0, kVolumeBytes});
  backup.snapshot = volume;
  ++backup.info.members.front().snapshot_time_ms;
  upload_backup(backup, {});
  expect_restorable(backup);
}

TEST_F(CopyTest, LaterAttemptUploadsOnlyTheRest) {
  write_range({0, kVolumeBytes});
  Backup backup = take_snapshot();
  store.before_request = [&] {
    if (store.objects.size() == 10) throw Error(StatusCode::kUnavailable, "injected");
  };
  EXPECT_THROW(upload_backup(backup, {}), Error);
  store.before_request = [] {};
  upload_backup(backup, {});
  EXPECT_LE(bucket.list_keys(VolumeKeys{VolumeId{}}.pack_prefix).size(),
            kVolumeBytes / kPolicy.pack_bytes + 1);
  expect_restorable(backup);
}

// Runs one of the two actions whole before each request of the other, as another cluster may.
TEST_F(CopyTest, DeletionsBesideACreationKeepItsPacks) {
  for (const bool interrupts_deletion : {false, true}) {
    for (int request_index = 0, request_count = 1; request_index < request_count; ++request_index) {
      store.objects.clear();
      backups.clear();
      write_range({0, 3000});
      create_backup();
      write_range({0, 10});
      const api::BackupMember base = create_backup();
      write_range({2000, 1500});
      Backup backup = take_snapshot();
      std::function<void()> outer = [&] { upload_backup(backup, {base}); };
      std::function<void()> inner = [&] { delete_backup(bucket, backups.front().info); };
      if (interrupts_deletion) std::swap(outer, inner);
      request_count = 0;
      store.before_request = [&] {
        if (request_count++ != request_index) return;
        inner();
        delete_backup(bucket, backups.back().info);
      };
      outer();
      store.before_request = [] {};
      if (request_count > request_index) expect_restorable(backup);
    }
  }
}

}  // namespace
}  // namespace keel::backup
