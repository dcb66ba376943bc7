#include "backup/daemon/catalog_scan.h"

#include <fmt/format.h>

#include <map>

#include "backup/bucket/task_window.h"

namespace keel::backup {

std::string scan_catalog(const Bucket& bucket, api::BackupClient& client) {
  // A backup that is complete here has had its descriptor before the listing.
  std::map<std::string, api::BackupState> states;
  for (const api::BackupInfo& backup : client.list_backups(api::TenantScope::kAll))
    states[backup.backup_id] = backup.state;
  api::BackupCatalogUpdate update;
  const auto send_update = [&](std::size_t count_min) {
    if (update.found_backups.size() + update.missing_backup_ids.size() >= count_min)
      client.update_catalog(std::exchange(update, {}));
  };
  std::vector<std::string> errors;
  TaskWindow downloads{bucket.transfer_count_max};
  for (const std::string& key : bucket.list_keys(kDescriptorPrefix)) {
    const std::string backup_id = key.substr(std::size(kDescriptorPrefix) - 1);
    const auto known = states.extract(backup_id);
    if (!api::is_backup_id(backup_id) || (known && known.mapped() != api::BackupState::kMissing))
      continue;
    downloads.submit_task([&, backup_id]() -> TaskWindow::Continuation {
      try {
        return [&, backup = bucket.find_descriptor(backup_id)] {
          if (backup) update.found_backups.push_back(*backup);
          send_update(api::kCatalogUpdateCountMax);
        };
      } catch (const Error& error) {
        if (error.get_code() == StatusCode::kUnavailable) throw;
        return [&, error] { errors.emplace_back(error.what()); };
      }
    });
  }
  downloads.finish_tasks();
  for (const auto& [backup_id, state] : states) {
    if (state == api::BackupState::kComplete) update.missing_backup_ids.push_back(backup_id);
    send_update(api::kCatalogUpdateCountMax);
  }
  send_update(1);
  if (errors.empty()) return "";
  return fmt::format("{} backups are not listed; the first because {}", errors.size(),
                     errors.front());
}

}  // namespace keel::backup
