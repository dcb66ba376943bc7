#include "backup/copy/download.h"

#include "backup/bucket/task_window.h"

namespace keel::backup {

void download_volume(const Bucket& bucket, const api::BackupMember& member, BlockVolume* volume,
                     std::uint64_t done_bytes,
                     const std::function<void(std::uint64_t)>& on_progress) {
  constexpr std::uint64_t kWritingBytesMax = 32 << 20;
  const VolumeKeys keys{member.lineage_id};
  // Each write has the done_bytes that follows it.
  std::deque<std::pair<std::future<void>, std::uint64_t>> writes;
  std::uint64_t written_bytes = done_bytes;
  const auto finish_writes = [&](std::uint64_t remaining_bytes) {
    for (; !writes.empty(); writes.pop_front()) {
      if (writes.back().second - written_bytes <= remaining_bytes &&
          writes.front().first.wait_for(std::chrono::seconds{0}) != std::future_status::ready)
        return;
      writes.front().first.get();
      on_progress(written_bytes = writes.front().second);
    }
  };
  TaskWindow downloads{bucket.transfer_count_max};
  std::uint64_t end_bytes = 0;
  for (const PackReference& reference : bucket.read_index(member).list_packs()) {
    if ((end_bytes += reference.payload_bytes) <= done_bytes) continue;
    downloads.submit_task([&, reference, end_bytes] {
      const auto pack =
          std::make_shared<Pack>(decode_pack(bucket.read_object(keys.get_pack_key(reference))));
      return [&, pack, end_bytes] {
        if (volume == nullptr) return on_progress(end_bytes);
        writes.emplace_back(volume->start_write(std::move(*pack)), end_bytes);
        finish_writes(kWritingBytesMax);
      };
    });
  }
  downloads.finish_tasks();
  finish_writes(0);
}

}  // namespace keel::backup
