#include "control_plane/controller/backup/backup_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/config/files.h"
#include "common/reactor/file_descriptor.h"
#include "control_plane/controller/database/record_codec.h"
#include "control_plane/security/secrets.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;

constexpr std::uint32_t kBackupVersion = 1;
constexpr std::size_t kPartBytes = 4 << 20;

[[noreturn]] void reject_file(const std::filesystem::path& path, std::string_view reason) {
  throw Error(StatusCode::kInvalidArgument, fmt::format("{} {}", path.native(), reason));
}

// Passes the JSON object of the records to `write_part` in parts of about kPartBytes.
void encode_records(const Backup& backup, const config::PartWriter& write_part) {
  std::string part = "{";
  const char* separator = "";
  for (const auto& [key, value] : backup.records) {
    absl::StrAppend(&part, std::exchange(separator, ","), Json(key).dump(), ":\"",
                    absl::Base64Escape(value), "\"");
    if (part.size() < kPartBytes) continue;
    write_part(part);
    part.clear();
  }
  write_part(part + "}");
}

// The records are encoded twice, because their hash precedes them, and the text of a fleet's
// records would take hundreds of MiB.
void encode_backup(const Backup& backup, const config::PartWriter& write_part) {
  security::Sha256Hasher hasher;
  encode_records(backup, std::bind_front(&security::Sha256Hasher::add_text, &hasher));
  const Json header{{"keel_backup_version", kBackupVersion},
                    {"revision", backup.revision},
                    {"time_us", backup.time_us},
                    {"sha256", security::format_hex(hasher.finish_digest())}};
  write_part(header.dump() + "\n");
  encode_records(backup, write_part);
  write_part("\n");
}

// Reads and hashes one line of a file in parts. A fleet's records take hundreds of MiB.
class LineBuffer : public std::streambuf {
 public:
  explicit LineBuffer(std::istream& file) : file_(file) {}

  // Skips the rest of the line, and returns its hash.
  std::string finish_line() {
    while (underflow() != traits_type::eof()) continue;
    file_.ignore();
    return security::format_hex(hasher_.finish_digest());
  }

 private:
  int_type underflow() override {
    if (file_.peek() == '\n' || !file_.get(part_.data(), std::ssize(part_), '\n'))
      return traits_type::eof();
    hasher_.add_text({part_.data(), static_cast<std::size_t>(file_.gcount())});
    setg(part_.data(), part_.data(), part_.data() + file_.gcount());
    return traits_type::to_int_type(part_.front());
  }

  std::istream& file_;
  security::Sha256Hasher hasher_;
  std::array<char, 16 << 10> part_;
};

// Reads the line after `header`. Returns nothing if either is damaged. A record that `known` has
// with the same value becomes a deletion.
std::optional<Backup> read_backup(const Json& header, std::istream& file, const Backup& known) {
  Backup backup;
  std::string key;
  const auto take_value = [&](int, Json::parse_event_t event, Json& json) {
    if (event == Json::parse_event_t::key) key = json;
    if (event != Json::parse_event_t::value || !json.is_string()) return true;
    std::string value;
    absl::Base64Unescape(std::exchange(json, nullptr).get<std::string>(), &value);
    const auto entry = known.records.find(key);
    backup.records[key] = entry != known.records.end() && entry->second == value ? "" : value;
    return true;
  };
  LineBuffer line{file};
  const Json keys = Json::parse(std::istream{&line}, take_value, /*allow_exceptions=*/false);
  const std::string hash = line.finish_line();
  if (!header.contains("sha256") || header["sha256"] != hash || !keys.is_object())
    return std::nullopt;
  backup.revision = header.at("revision");
  backup.time_us = header.at("time_us");
  return backup;
}

bool has_key_prefix(const Backup& backup, std::string_view prefix) {
  const auto record = backup.records.lower_bound(std::string{prefix});
  return record != backup.records.end() && record->first.starts_with(prefix);
}

// See ClusterState::has_volume_history.
bool has_volume_history(const Backup& backup) {
  return has_key_prefix(backup, kVolumeKeyPrefix) || has_key_prefix(backup, kDeletionsKeyPrefix) ||
         has_key_prefix(backup, kRestoreKey);
}

}  // namespace

void Backup::apply_increment(const Backup& increment) {
  revision = increment.revision;
  time_us = increment.time_us;
  for (const auto& [key, value] : increment.records) {
    if (value.empty()) {
      records.erase(key);
    } else {
      records[key] = value;
    }
  }
}

bool Backup::lacks_history_of_file(const std::filesystem::path& path) const try {
  return !has_volume_history(*this) && has_volume_history(load_backup_file(path));
} catch (const Error&) {
  return false;
}

bool Backup::has_complete_cluster() const {
  const auto restore = records.find(std::string{kRestoreKey});
  return has_key_prefix(*this, kNodeKeyPrefix) &&
         (restore == records.end() ||
          std::get<RestoreRecord>(decode_record(kRestoreKey, restore->second)).phase ==
              api::RestorePhase::kFinished);
}

std::uint64_t save_backup_file(const Backup& backup, const std::filesystem::path& path) {
  config::write_private_file(
      path, [&](const config::PartWriter& write_part) { encode_backup(backup, write_part); });
  return std::filesystem::file_size(path);
}

std::uint64_t append_backup_increment(const Backup& increment, const std::filesystem::path& path) {
  std::string text;
  encode_backup(increment, [&](std::string_view part) { text += part; });
  config::append_to_file(path, text);
  return text.size();
}

Backup load_backup_file(const std::filesystem::path& path, const Backup& known) try {
  constexpr std::string_view kDamageReason = "is truncated or damaged; use another backup";
  std::ifstream file(path);
  if (!file) reactor::throw_system_error("read", path.native());
  std::string line;
  std::getline(file, line);
  const Json header = Json::parse(line);
  if (const Json& version = header.at("keel_backup_version"); version != kBackupVersion) {
    reject_file(path, fmt::format("has backup version {}, but this program supports version {}; "
                                  "use the release of Keel that wrote it",
                                  version.dump(), kBackupVersion));
  }
  std::optional<Backup> backup = read_backup(header, file, known);
  if (!backup) reject_file(path, kDamageReason);
  std::erase_if(backup->records, [](const auto& record) { return record.second.empty(); });
  while (std::getline(file, line)) {
    const auto increment =
        read_backup(Json::parse(line, nullptr, /*allow_exceptions=*/false), file, known);
    if (!increment && file.peek() != EOF) reject_file(path, kDamageReason);
    if (increment) backup->apply_increment(*increment);
  }
  return std::move(*backup);
} catch (const Json::exception&) {
  reject_file(path, "is not a file of `keel controller backup`");
}

}  // namespace keel::controller
