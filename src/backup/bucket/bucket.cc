#include "backup/bucket/bucket.h"

#include <fmt/format.h>

#include <algorithm>

#include "backup/bucket/task_window.h"
#include "control_plane/api/json.h"
#include "control_plane/api/volume.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

[[noreturn]] void report_missing_object(const std::string& key) {
  throw Error(StatusCode::kCorrupt, fmt::format("object {} is missing from the bucket", key));
}

}  // namespace

VolumeKeys::VolumeKeys(VolumeId lineage_id) {
  const std::string directory = "volumes/" + api::format_volume_id(lineage_id);
  pack_prefix = directory + "/packs/";
  index_prefix = directory + "/indexes/";
  checkpoint_prefix = directory + "/checkpoints/";
}

std::string VolumeKeys::get_pack_key(const PackReference& pack) const {
  return fmt::format("{}{:016x}-{:016x}", pack_prefix, pack.backup_id, pack.pack_id);
}

std::string get_index_key(const api::BackupMember& member) {
  return VolumeKeys{member.lineage_id}.index_prefix + member.index_id;
}

void Bucket::write_object(const std::string& key, Object object) const {
  if (object.bytes.size() > kObjectBytesMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("object {} would exceed {} bytes; take a backup with --full", key,
                            kObjectBytesMax));
  }
  cipher.encrypt_object(key, object);
  store.put_object(key, object.bytes, stop);
}

std::optional<Object> Bucket::find_object(const std::string& key) const {
  std::optional<Buffer> bytes = store.get_object(key, stop);
  if (!bytes) return std::nullopt;
  return cipher.decrypt_object(key, std::move(*bytes));
}

Object Bucket::read_object(const std::string& key) const {
  std::optional<Object> object = find_object(key);
  if (!object) report_missing_object(key);
  return std::move(*object);
}

bool Bucket::has_object(const std::string& key) const {
  return std::ranges::count(list_keys(key), key) > 0;
}

void Bucket::delete_objects(const std::vector<std::string>& keys) const {
  TaskWindow deletions{transfer_count_max};
  for (const std::string& key : keys) {
    deletions.submit_task([&] {
      store.delete_object(key, stop);
      return nullptr;
    });
  }
  deletions.finish_tasks();
}

void Bucket::write_descriptor(api::BackupInfo backup) const {
  backup.state = api::BackupState::kComplete;
  const std::string text = api::encode_json(backup);
  Object object = Object::allocate_payload(text.size());
  std::ranges::copy(std::as_bytes(std::span{text}), object.get_payload().begin());
  write_object(kDescriptorPrefix + backup.backup_id, std::move(object));
}

std::optional<api::BackupInfo> Bucket::find_descriptor(const std::string& backup_id) const {
  const std::string key = kDescriptorPrefix + backup_id;
  std::optional<Object> object = find_object(key);
  if (!object) return std::nullopt;
  const Bytes payload = object->get_payload();
  auto backup = api::decode_json<api::BackupInfo>(
      {reinterpret_cast<const char*>(payload.data()), payload.size()});
  api::validate_backup(backup);
  // A daemon that was paused can write a descriptor again after its backup's deletion.
  for (const api::BackupMember& member : backup.members) {
    if (has_object(get_index_key(member))) continue;
    if (!has_object(key)) return std::nullopt;
    report_missing_object(get_index_key(member));
  }
  return backup;
}

Index Bucket::read_index(const api::BackupMember& member) const {
  return decode_index(read_object(get_index_key(member)).get_payload());
}

}  // namespace keel::backup
