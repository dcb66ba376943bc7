#pragma once

#include "backup/bucket/object_cipher.h"
#include "backup/bucket/s3_client.h"
#include "common/config/client_config.h"

namespace keel::backup {

// See docs/reference/configuration.md.
struct BackupConfig {
  config::ClientConfig access;
  std::string name;
  ObjectCipher cipher;
  S3Options bucket;
  std::uint32_t job_count_max = 4;
  std::uint32_t transfer_count_max = 16;  // Of each job.
  // Further threads for each job's stripes, which it uses only while its own thread is saturated.
  // They raise a restore from 780 to 1,100 MB/s. See journal/backup-daemon.md.
  std::uint32_t helper_count = 2;
  Duration scan_interval = 5min;
};

// Throws Error with kInvalidArgument.
BackupConfig load_backup_config(const std::filesystem::path& path);

}  // namespace keel::backup
