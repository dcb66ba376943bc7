#include <fmt/format.h>

#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

std::string describe_loss(const api::LostStripe& stripe) {
  if (!stripe.node_name) return "everything: no replica is up, so the stripe stays unavailable";
  if (stripe.predecessor) {
    return stripe.doubtful_snapshots.empty()
               ? "no snapshot, unless a failover was not recorded"
               : fmt::format("the snapshots {}", fmt::join(stripe.doubtful_snapshots, ", "));
  }
  if (!stripe.is_stale) return "only writes after a failover that no controller has recorded";
  std::string text = "all writes since this replica last went out of service";
  if (!stripe.doubtful_snapshots.empty()) {
    text += fmt::format(", and the snapshots {}", fmt::join(stripe.doubtful_snapshots, ", "));
  }
  return text;
}

void print_stripes(const std::vector<api::LostStripe>& stripes, Format format) {
  if (format == Format::kJson) return print_control_json(stripes);
  std::vector<Row> rows{{"STRIPE", "REPLICA", "MAY BE MISSING"}};
  for (const api::LostStripe& stripe : stripes) {
    const std::string suffix = stripe.predecessor ? " of " + *stripe.predecessor : "";
    rows.push_back({std::to_string(stripe.stripe_index) + suffix, stripe.node_name.value_or("-"),
                    describe_loss(stripe)});
  }
  print_table(rows);
}

}  // namespace

void salvage_volume(const std::string& name, bool accepts_data_loss, Format format) {
  api::ControlClient client = connect_to_controllers();
  const VolumeId volume_id = client.get_volume(name).volume_id;
  const std::vector<api::LostStripe> stripes = client.list_lost_stripes(volume_id);
  if (stripes.empty()) {
    throw Error(
        StatusCode::kConflict,
        fmt::format(
            "no stripe of volume \"{}\" has lost a majority of its members; start the nodes that "
            "are down, or `keel node remove` those that will not return",
            name));
  }
  print_stripes(stripes, format);
  flush_output();
  if (std::ranges::none_of(stripes,
                           [](const auto& stripe) { return stripe.node_name.has_value(); })) {
    throw Error(StatusCode::kConflict,
                "no lost stripe has a replica that is up; start its node, or restore a backup");
  }
  if (!accepts_data_loss) {
    throw Error(StatusCode::kConflict,
                "nothing was changed; with --accept-data-loss, these replicas become the stripes' "
                "contents permanently, and the volume's holder is fenced");
  }
  client.salvage_volume(volume_id);
  if (format != Format::kJson)
    fmt::print("Salvaged. Attach the volume again, and check its file system.\n");
}

}  // namespace keel::cli
