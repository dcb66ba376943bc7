#include <fmt/core.h>
#include <malloc.h>
#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>

#include "backup/daemon/backup_daemon.h"
#include "common/logging/log.h"
#include "common/model/release.h"
#include "common/reactor/stop_signals.h"

namespace keel::backup {
namespace {

// Lets each pack reuse the memory of an earlier one, whose pages need no faults. A pack is freed by
// another thread than the one that allocates the next, so all threads share one arena. JobAttempt
// returns the memory. See journal/backup-daemon.md.
void configure_heap() {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
}

void run_daemon(const BackupConfig& config) {
  configure_heap();
  std::signal(SIGPIPE, SIG_IGN);
  const sigset_t signals = reactor::block_stop_signals();
  logging::log_info("starting", {{"name", config.name}, {"version", get_release().version}});
  const BackupDaemon daemon{config};
  sd_notify(/*unset_environment=*/0, "READY=1");
  reactor::wait_for_stop_signal(signals);
}

}  // namespace
}  // namespace keel::backup

int main(int argument_count, char** arguments) try {
  using namespace keel;
  CLI::App app{"Keel's backup daemon. It runs the jobs of `keel backup`.", "keel-backup"};
  std::string config_file;
  std::string log_format = "text";
  app.add_option("--config", config_file, "The daemon's TOML configuration")
      ->type_name("FILE")
      ->required();
  app.add_option("--log-format", log_format, "The default is text")
      ->check(CLI::IsMember({"text", "json"}));
  const CLI::Option* check_flag =
      app.add_flag("--check")->description("Validate the configuration and exit");
  app.set_version_flag("--version", fmt::format("keel-backup {}", get_release().version));
  CLI11_PARSE(app, argument_count, arguments);
  logging::configure_logging(log_format == "json" ? logging::Format::kJson : logging::Format::kText,
                             "info");
  const backup::BackupConfig config = backup::load_backup_config(config_file);
  if (check_flag->empty()) backup::run_daemon(config);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "keel-backup: {}\n", error.what());
  return 1;
}
