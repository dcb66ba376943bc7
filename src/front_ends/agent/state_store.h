#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/reactor/file_descriptor.h"
#include "front_ends/agent/export_address.h"
#include "front_ends/agent/protocol.h"
#include "front_ends/agent/volume_name.h"

namespace keel::agent {

// What the agent needs to export a volume again after a restart, before a controller answers.
struct AttachmentRecord {
  std::string volume_name;
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  std::uint64_t size_bytes = 0;
  std::string tenant = api::kDefaultTenant;
  bool is_read_only = false;
  std::uint64_t reservation_iops = 0;  // The part that is booked on the core.
  std::map<std::uint32_t, std::string> base_snapshot_names{};  // By id.
  Protocol protocol = Protocol::kNbd;
  std::string lock_id{};            // StateStore::get_lock_id in the process that got lease_epoch.
  VolumeId lineage_id = volume_id;  // It names the socket and the device, also after a rollback.
  std::set<std::string> former_names{};  // During this attachment.
  std::map<std::uint32_t, std::vector<Sequence>> base_snapshot_sequences{};  // By id.
  // A later attach has begun, so a lease under this agent's holder name is not this attachment's.
  bool is_superseded = false;
  std::size_t core_index = 0;
  std::size_t core_count = 0;        // Of the agent that selected core_index.
  bool has_handed_over = false;      // See exports::Volume. Only for vhost-user-blk.
  bool allows_stale_memory = false;  // Likewise.
  std::string secret_nqn{};          // Only for NVMe. Each attachment has a new one.

  VolumeName get_name() const { return {volume_name, tenant}; }
  bool operator==(const AttachmentRecord&) const = default;
};

// For what the state directory refuses, and only has to last as long as the clients do. The
// packaged service has its socket_directory on another file system.
std::filesystem::path get_fallback_directory(const std::filesystem::path& socket_directory);
// Also creates its directory. Returns false after a failure, and leaves it in errno.
bool try_create_empty_file(const std::filesystem::path& path);

// The agent's durable state: its identity, and one file for each attachment. It holds no volume key
// and no capability. Threads may use it at once for different volumes. Methods throw Error.
class StateStore {
 public:
  // Creates `directory` if it is missing, and locks it. Throws kConflict if another agent has it.
  StateStore(const std::filesystem::path& directory, std::filesystem::path fallback_directory);

  // Random, and the same for each start with this directory.
  const std::string& get_agent_id() const { return agent_id_; }

  // Names the lock on the directory in the running kernel. Any other process that has had the same
  // value has exited. A copy of the directory has another value.
  const std::string& get_lock_id() const { return lock_id_; }

  // Logs and skips a damaged file, so that it affects no other volume.
  std::vector<AttachmentRecord> load_records() const;

  // Both are durable when they return.
  void save_record(const AttachmentRecord& record) const;
  void remove_record(VolumeId volume_id) const;  // Also removes the pre-shared keys.
  // Whether load_records has has_handed_over until the host reboots, although a save has failed.
  bool has_handover_marker(VolumeId volume_id) const;

  // Generates an attachment's key for TLS unless it has one. Returns its file, in the format
  // "IDENTITY:HEXADECIMAL_KEY" that NBD clients read.
  std::filesystem::path create_pre_shared_key(const KeyIdentity& identity) const;
  // Returns the key's bytes. It does not throw.
  std::optional<std::string> find_pre_shared_key(const KeyIdentity& identity) const;
  void remove_pre_shared_keys(VolumeId volume_id) const;

  // See admit_nvme_host. It performs no I/O, and remove_record removes the file.
  std::filesystem::path get_nvme_history_path(VolumeId volume_id) const {
    return get_path(volume_id, ".nvme-hosts");
  }

 private:
  void set_handover_marker(VolumeId volume_id, bool is_present) const;
  std::filesystem::path get_handover_marker_path(VolumeId volume_id) const;
  void remove_file(const std::filesystem::path& path) const;
  std::filesystem::path get_path(VolumeId volume_id, std::string_view extension) const;
  std::filesystem::path get_key_path(const KeyIdentity& identity) const;

  std::filesystem::path directory_;
  std::filesystem::path fallback_directory_;
  reactor::FileDescriptor directory_descriptor_;  // Holds the lock.
  std::string agent_id_;
  std::string lock_id_;
};

}  // namespace keel::agent
