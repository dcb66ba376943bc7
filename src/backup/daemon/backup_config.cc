#include "backup/daemon/backup_config.h"

#include <unistd.h>

#include <climits>
#include <regex>

#include "control_plane/api/volume.h"
#include "data_plane/qos/settings.h"

namespace keel::backup {
namespace {

constexpr std::size_t kTextBytesMax = 300;
// Leaves room for the rest of a holder's name.
constexpr std::size_t kDaemonNameBytesMax = 200;
constexpr std::uint64_t kBytesPerSecondMin = 1 << 20;
constexpr std::uint32_t kTransferCountMax = 256;
constexpr std::uint32_t kHelperCountMax = 16;

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

// Returns the key's value without trailing slashes.
std::string get_matching_string(const config::Table& table, std::string_view key,
                                const char* pattern, std::string_view expectation,
                                std::optional<std::string> fallback = {}) {
  std::string text = table.get_string(key, std::move(fallback));
  while (text.ends_with('/')) text.pop_back();
  if (text.size() > kTextBytesMax || !std::regex_match(text, std::regex{pattern}))
    table.reject_value(key, expectation);
  return text;
}

S3Options read_bucket(const config::Table& table) {
  S3Options options;
  options.url = get_matching_string(
      table, "url", R"(https?://([\w.-]+|\[[\da-fA-F:.]+\])(:\d{1,5})?(/\w[\w.-]*)?)",
      "expected the bucket's URL, such as https://s3.example.net/BUCKET or "
      "https://BUCKET.s3.example.net; a directory goes into prefix");
  options.prefix =
      get_matching_string(table, "prefix", R"((\w[\w.-]*(/\w[\w.-]*)*)?)",
                          "expected a relative path of letters, digits, '.', '_' and '-'", "");
  if (!options.prefix.empty()) options.prefix += '/';
  options.region = get_matching_string(table, "region", R"([\w.-]{1,64})",
                                       "expected a name such as us-east-1", options.region);
  options.access_key_id = table.get_secret("access_key_id");
  options.secret_access_key = table.get_secret("secret_access_key");
  options.ca_file = table.get_path("ca_file", "");
  options.retry_timeout = table.get_duration("retry_timeout", options.retry_timeout);
  options.slow_timeout = table.get_duration("slow_timeout", options.slow_timeout);
  return options;
}

}  // namespace

BackupConfig load_backup_config(const std::filesystem::path& path) {
  const config::Table table = config::Table::load_file(path);
  BackupConfig config{.access = config::read_controller_access(table),
                      .name = table.get_string("name", get_host_name()),
                      .cipher = ObjectCipher::load_file(table.get_path("key_file")),
                      .bucket = read_bucket(table.get_table("bucket"))};
  config.access.ping_timeout = config::read_ping_timeout(table);
  api::validate_new_name("name", config.name);
  if (config.name.size() > kDaemonNameBytesMax)
    table.reject_value("name", "expected at most 200 bytes");
  std::uint64_t& bandwidth = config.bucket.bytes_per_second_max;
  bandwidth = table.get_bandwidth("bandwidth", bandwidth);
  if (bandwidth < kBytesPerSecondMin || bandwidth > qos::kLimitBytesPerSecondMax)
    table.reject_value("bandwidth", "expected 1 MiB/s to 64 GiB/s");
  config.job_count_max =
      table.get_integer("jobs", 1, api::kDaemonJobCountMax, config.job_count_max);
  config.transfer_count_max =
      table.get_integer("transfers_per_job", 1, kTransferCountMax, config.transfer_count_max);
  config.helper_count =
      table.get_integer("helper_threads", 0, kHelperCountMax, config.helper_count);
  config.scan_interval = table.get_duration("scan_interval", config.scan_interval);
  if (config.scan_interval < 1s) table.reject_value("scan_interval", "expected at least 1 s");
  table.reject_unknown_keys();
  return config;
}

}  // namespace keel::backup
