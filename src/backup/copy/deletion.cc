#include "backup/copy/deletion.h"

#include <absl/container/flat_hash_set.h>

#include "backup/bucket/task_window.h"
#include "common/logging/log.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

using KeySet = absl::flat_hash_set<std::string>;

// Removes from `pack_keys` what a checkpoint or an index needs. Returns false if an index may have
// been missed.
//
// A creation writes a checkpoint before its first pack, and deletes it after it has written its
// index. So the listing of checkpoints or the later one of indexes has the writer of each pack.
bool exclude_needed_packs(const Bucket& bucket, const VolumeKeys& keys, KeySet& pack_keys) {
  const auto exclude_index = [&](const Index& index) {
    for (const PackReference& pack : index.list_packs()) pack_keys.erase(keys.get_pack_key(pack));
  };
  for (const std::string& key : bucket.list_keys(keys.checkpoint_prefix)) {
    const std::string file_name = key.substr(keys.checkpoint_prefix.size());
    const std::string own_prefix = keys.pack_prefix + file_name.substr(0, file_name.find('-'));
    absl::erase_if(pack_keys,
                   [&](const std::string& pack) { return pack.starts_with(own_prefix); });
    if (std::optional<Object> object = bucket.find_object(key))
      exclude_index(decode_checkpoint(object->get_payload()).base);
  }
  // A creation that has started since may have the index as its base.
  bool is_complete = true;
  TaskWindow downloads{bucket.transfer_count_max};
  for (const std::string& key : bucket.list_keys(keys.index_prefix)) {
    downloads.submit_task([&, key]() -> TaskWindow::Continuation {
      std::optional<Object> object = bucket.find_object(key);
      if (!object) return [&] { is_complete = false; };
      return [&, index = decode_index(object->get_payload())] { exclude_index(index); };
    });
  }
  downloads.finish_tasks();
  return is_complete;
}

// A base's packs pass from its index to a checkpoint, and from there to the next index. Listings
// that overlap such a step can miss them, unless no index has come or gone meanwhile.
std::vector<std::string> list_unneeded_packs(const Bucket& bucket, const VolumeKeys& keys) {
  const std::vector<std::string> listed_keys = bucket.list_keys(keys.pack_prefix);
  KeySet pack_keys{listed_keys.begin(), listed_keys.end()};
  while (!pack_keys.empty()) {
    const std::vector<std::string> index_keys = bucket.list_keys(keys.index_prefix);
    if (exclude_needed_packs(bucket, keys, pack_keys) &&
        bucket.list_keys(keys.index_prefix) == index_keys)
      break;
  }
  return {pack_keys.begin(), pack_keys.end()};
}

void delete_indexes_and_checkpoints(const Bucket& bucket, const VolumeKeys& keys,
                                    const std::string& backup_id) {
  for (const std::string& prefix : {keys.index_prefix, keys.checkpoint_prefix})
    bucket.delete_objects(bucket.list_keys(prefix + backup_id + "-"));
}

}  // namespace

void delete_lost_backups(const Bucket& bucket, VolumeId lineage_id,
                         const std::function<bool(const std::string&)>& is_in_catalog) {
  const VolumeKeys keys{lineage_id};
  bool has_deleted = false;
  for (const std::string& key : bucket.list_keys(keys.checkpoint_prefix)) {
    const std::string file_name = key.substr(keys.checkpoint_prefix.size());
    const std::string backup_id = file_name.substr(0, file_name.find('-'));
    if (!api::is_backup_id(backup_id) || is_in_catalog(backup_id)) continue;
    if (bucket.has_object(kDescriptorPrefix + backup_id)) {
      bucket.delete_objects({key});
      continue;
    }
    delete_indexes_and_checkpoints(bucket, keys, backup_id);
    has_deleted = true;
  }
  if (!has_deleted) return;
  try {
    bucket.delete_objects(list_unneeded_packs(bucket, keys));
  } catch (const Error& error) {
    // Another backup's damaged index must not prevent a new backup.
    if (error.get_code() != StatusCode::kCorrupt) throw;
    logging::log_warning("cannot delete the packs of a lost backup", {{"error", error.what()}});
  }
}

void delete_backup(const Bucket& bucket, const api::BackupInfo& backup) {
  bucket.delete_objects({kDescriptorPrefix + backup.backup_id});
  for (const api::BackupMember& member : backup.members)
    delete_indexes_and_checkpoints(bucket, VolumeKeys{member.lineage_id}, backup.backup_id);
  for (const api::BackupMember& member : backup.members)
    bucket.delete_objects(list_unneeded_packs(bucket, VolumeKeys{member.lineage_id}));
}

}  // namespace keel::backup
