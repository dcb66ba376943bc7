#include "controller/backup_file.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "config/files.h"
#include "keel/status.h"
#include "reactor/file_descriptor.h"
#include "security/secrets.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;

constexpr std::uint32_t kBackupVersion = 1;

std::string compute_hash(std::string_view text) {
  return security::format_hex(security::compute_sha256(text));
}

[[noreturn]] void reject_file(const std::filesystem::path& path, std::string_view reason) {
  throw Error(StatusCode::kInvalidArgument, fmt::format("{} {}", path.native(), reason));
}

}  // namespace

void save_backup_file(const Backup& backup, const std::filesystem::path& path) {
  Json encoded_records = Json::object();
  for (const auto& [key, value] : backup.records) encoded_records[key] = absl::Base64Escape(value);
  const std::string records = encoded_records.dump();
  const Json header{{"keel_backup_version", kBackupVersion},
                    {"revision", backup.revision},
                    {"time_us", backup.time_us},
                    {"sha256", compute_hash(records)}};
  config::write_private_file(path, fmt::format("{}\n{}\n", header.dump(), records));
}

Backup load_backup_file(const std::filesystem::path& path) try {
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
  std::getline(file, line);
  if (header.at("sha256") != compute_hash(line))
    reject_file(path, "is truncated or damaged; use another backup");
  Backup backup{header.at("revision"), header.at("time_us"), Json::parse(line)};
  for (auto& [key, value] : backup.records) absl::Base64Unescape(std::string{value}, &value);
  return backup;
} catch (const Json::exception&) {
  reject_file(path, "is not a file of `keel controller backup`");
}

}  // namespace keel::controller
