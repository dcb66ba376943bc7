#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.h"
#include "reactor/file_descriptor.h"

namespace keel::agent {

// What the agent needs to export a volume again after a restart, before a controller answers.
struct AttachmentRecord {
  std::string volume_name;
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  std::uint64_t size_bytes = 0;

  bool operator==(const AttachmentRecord&) const = default;
};

// The agent's durable state: its identity, and one file for each attachment. It holds no key and no
// capability. Threads may use it at once for different volumes. Methods throw Error.
class StateStore {
 public:
  // Creates `directory` if it is missing, and locks it. Throws kConflict if another agent has it.
  explicit StateStore(const std::filesystem::path& directory);

  // Random, and the same for each start with this directory.
  const std::string& get_agent_id() const { return agent_id_; }

  // Logs and skips a damaged file, so that it affects no other volume.
  std::vector<AttachmentRecord> load_records() const;

  // Both are durable when they return.
  void save_record(const AttachmentRecord& record) const;
  void remove_record(VolumeId volume_id) const;

 private:
  std::filesystem::path get_record_path(VolumeId volume_id) const;

  std::filesystem::path directory_;
  reactor::FileDescriptor directory_descriptor_;  // Holds the lock.
  std::string agent_id_;
};

}  // namespace keel::agent
