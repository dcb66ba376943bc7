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
  // Further threads for each job's stripes. One thread restores at most about 850 MB/s, and two
  // helpers halve the busiest thread's work. It is off, because they add 10 to 40% to the CPU time
  // and were slower without idle CPUs. Try 2 on a machine with six idle CPUs for each job. See
  // journal/backup-daemon.md.
  std::uint32_t helper_count = 0;
  Duration scan_interval = 5min;
};

// Throws Error with kInvalidArgument.
BackupConfig load_backup_config(const std::filesystem::path& path);

}  // namespace keel::backup
