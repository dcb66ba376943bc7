#pragma once

#include "backup/bucket/payloads.h"
#include "control_plane/api/volume_backup.h"

namespace keel::backup {

// The keys of one volume's objects. Each file name starts with its writer's backup_id and a hyphen.
struct VolumeKeys {
  explicit VolumeKeys(VolumeId lineage_id);

  std::string get_pack_key(const PackReference& pack) const;

  std::string pack_prefix;
  std::string index_prefix;
  std::string checkpoint_prefix;
};

inline constexpr char kDescriptorPrefix[] = "backups/";

// One job's view of the decrypted objects. It is thread-safe, cheap to copy, and throws as
// ObjectStore does, or Error with kCorrupt.
struct Bucket {
  void write_object(const std::string& key, Object object) const;
  std::optional<Object> find_object(const std::string& key) const;
  Object read_object(const std::string& key) const;
  std::vector<std::string> list_keys(const std::string& prefix) const {
    return store.list_keys(prefix, stop);
  }
  bool has_object(const std::string& key) const;
  void delete_objects(const std::vector<std::string>& keys) const;

  // A backup is complete once it has a descriptor.
  void write_descriptor(api::BackupInfo backup) const;
  // Returns nothing if the backup has been deleted. Throws if it lacks an index.
  std::optional<api::BackupInfo> find_descriptor(const std::string& backup_id) const;
  Index read_index(const api::BackupMember& member) const;

  ObjectStore& store;
  const ObjectCipher& cipher;
  std::stop_token stop;
  std::size_t transfer_count_max = 1;  // How many requests a job has in progress.
};

std::string get_index_key(const api::BackupMember& member);

}  // namespace keel::backup
