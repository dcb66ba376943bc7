#include "front_ends/agent/state_store.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "common/config/files.h"
#include "common/logging/log.h"
#include "control_plane/api/snapshot.h"
#include "control_plane/security/secrets.h"
#include "keel/status.h"

namespace keel::agent {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttachmentRecord, volume_name, volume_id, lease_epoch,
                                   size_bytes, tenant, is_read_only, reservation_iops,
                                   base_snapshot_names, protocol, lock_id, lineage_id, former_names,
                                   base_snapshot_sequences, is_superseded, core_index, core_count,
                                   has_handed_over, allows_stale_memory, secret_nqn)

namespace {

constexpr std::string_view kRecordExtension = ".attachment";
constexpr std::string_view kKeyExtension = ".psk";

reactor::FileDescriptor lock_directory(const std::filesystem::path& directory) {
  std::error_code error;
  create_directories(directory, error);
  if (error) reactor::throw_system_error("create", directory.native(), error.value());
  reactor::FileDescriptor descriptor{open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!descriptor.is_valid()) reactor::throw_system_error("open", directory.native());
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) reactor::throw_system_error("lock", directory.native());
  throw Error(StatusCode::kConflict,
              fmt::format("another agent uses state_directory {}; stop it, or choose another one",
                          directory.native()));
}

std::string make_lock_id(const reactor::FileDescriptor& directory) {
  struct stat status {};
  if (fstat(directory.get(), &status) != 0) reactor::throw_system_error("stat", "state_directory");
  return fmt::format("{}:{}:{}", status.st_dev, status.st_ino,
                     config::read_secret_file("/proc/sys/kernel/random/boot_id"));
}

std::string load_or_create_agent_id(const std::filesystem::path& path) {
  if (!exists(path)) {
    config::write_private_file(
        path, fmt::format("{:016x}\n", absl::Uniform<std::uint64_t>(absl::BitGen{})));
  }
  return config::read_secret_file(path);
}

}  // namespace

std::filesystem::path get_fallback_directory(const std::filesystem::path& socket_directory) {
  return socket_directory / "state-fallback";
}

bool try_create_empty_file(const std::filesystem::path& path) {
  mkdir(path.parent_path().c_str(), S_IRWXU);
  return reactor::FileDescriptor{
      open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR)}
      .is_valid();
}

StateStore::StateStore(const std::filesystem::path& directory,
                       std::filesystem::path fallback_directory)
    : directory_(directory),
      fallback_directory_(std::move(fallback_directory)),
      directory_descriptor_(lock_directory(directory)),
      agent_id_(load_or_create_agent_id(directory / "agent-id")),
      lock_id_(make_lock_id(directory_descriptor_)) {}

std::vector<AttachmentRecord> StateStore::load_records() const {
  std::vector<AttachmentRecord> records;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (entry.path().extension() != kRecordExtension) continue;
    try {
      auto json = nlohmann::json::parse(config::read_text_file(entry.path()));
      // The records of release 0.1.0 have none of these.
      json.emplace("protocol", Protocol::kNbd);
      json.emplace("lock_id", "");
      json.emplace("lineage_id", json.at("volume_id"));
      json.emplace("former_names", nlohmann::json::array());
      json.emplace("base_snapshot_sequences", nlohmann::json::array());
      json.emplace("is_superseded", false);
      json.emplace("core_index", 0);
      json.emplace("core_count", 0);
      json.emplace("has_handed_over", false);
      json.emplace("allows_stale_memory", false);
      json.emplace("secret_nqn", "");
      AttachmentRecord record = json;
      api::validate_attachment_name(record.volume_name);
      record.has_handed_over |= has_handover_marker(record.volume_id);
      records.push_back(std::move(record));
    } catch (const std::exception& error) {
      logging::log_error("the record is damaged; attach its volume again",
                         {{"path", entry.path().native()}, {"error", error.what()}});
    }
  }
  return records;
}

void StateStore::save_record(const AttachmentRecord& record) const try {
  config::write_private_file(get_path(record.volume_id, kRecordExtension),
                             nlohmann::json(record).dump());
  set_handover_marker(record.volume_id, false);
} catch (const Error&) {
  set_handover_marker(record.volume_id, record.has_handed_over);
  throw;
}

bool StateStore::has_handover_marker(VolumeId volume_id) const {
  std::error_code ignored;
  return exists(get_handover_marker_path(volume_id), ignored);
}

void StateStore::set_handover_marker(VolumeId volume_id, bool is_present) const {
  const std::filesystem::path path = get_handover_marker_path(volume_id);
  if (is_present) {
    try_create_empty_file(path);
  } else {
    unlink(path.c_str());
  }
}

std::filesystem::path StateStore::get_handover_marker_path(VolumeId volume_id) const {
  return fallback_directory_ / format_identity(volume_id).append(".handover");
}

void StateStore::remove_record(VolumeId volume_id) const {
  // The keys go first, so that a crash cannot leave them to the next attachment.
  remove_pre_shared_keys(volume_id);
  remove_file(get_path(volume_id, kRecordExtension));
  unlink(get_nvme_history_path(volume_id).c_str());  // The next attachment would ignore it.
  set_handover_marker(volume_id, false);
}

void StateStore::remove_pre_shared_keys(VolumeId volume_id) const {
  for (const bool is_read_only : {false, true})
    remove_file(get_key_path({volume_id, is_read_only}));
}

void StateStore::remove_file(const std::filesystem::path& path) const {
  if (unlink(path.c_str()) == 0 ? fsync(directory_descriptor_.get()) != 0 : errno != ENOENT)
    reactor::throw_system_error("remove", path.native());
}

std::filesystem::path StateStore::create_pre_shared_key(const KeyIdentity& identity) const {
  std::filesystem::path path = get_key_path(identity);
  if (!find_pre_shared_key(identity)) {
    config::write_private_file(path, fmt::format("{}:{}\n", format_key_identity(identity),
                                                 security::generate_random_hex()));
  }
  return path;
}

std::optional<std::string> StateStore::find_pre_shared_key(const KeyIdentity& identity) const try {
  const std::string line = config::read_secret_file(get_key_path(identity));
  const std::string key = absl::HexStringToBytes(line.substr(line.find(':') + 1));
  return key.size() == security::kSecretBytes ? std::optional{key} : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::filesystem::path StateStore::get_path(VolumeId volume_id, std::string_view extension) const {
  return directory_ / format_identity(volume_id).append(extension);
}

std::filesystem::path StateStore::get_key_path(const KeyIdentity& identity) const {
  return directory_ / format_key_identity(identity).append(kKeyExtension);
}

}  // namespace keel::agent
