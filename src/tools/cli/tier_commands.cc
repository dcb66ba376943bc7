#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

void list_tiers(Format format) {
  const std::vector<api::Tier> tiers = connect_to_controllers().list_tiers();
  if (format == Format::kJson) return print_control_json(tiers);
  std::vector<Row> rows{
      {"NAME", "COPIES", "RESERVED IOPS", "IOPS LIMIT", "BANDWIDTH LIMIT", "WEIGHT", "P99 BUDGET"}};
  for (const api::Tier& tier : tiers) {
    rows.push_back({tier.name, format_count(tier.copy_count),
                    format_count(tier.qos.reservation_iops), format_count(tier.qos.limit_iops),
                    config::format_size(tier.qos.limit_bytes_per_second) + "/s",
                    format_count(tier.qos.weight),
                    config::format_duration(tier.p99_budget_us * 1us)});
  }
  print_table(rows);
}

}  // namespace

void add_tier_commands(CLI::App& app) {
  add_command(add_group(app, "tier", "List the performance tiers"), "list",
              "Print each tier's copies, rates and latency budget", list_tiers);
}

}  // namespace keel::cli
