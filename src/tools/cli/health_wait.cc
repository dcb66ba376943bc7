#include "tools/cli/health_wait.h"

#include <fmt/format.h>

#include "tools/cli/clients.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

// A silent process counts as down after node_timeout, which normally ends the wait much earlier.
constexpr Duration kConfirmationTimeout = 1min;

// Controllers do not know of an export whose lease has ended.
void add_export_problems(api::ClusterStatus& status) try {
  for (const agent::AttachmentInfo& attachment : connect_to_agent().list_attachments()) {
    if (attachment.state != agent::AttachmentState::kFenced || attachment.connection_count == 0)
      continue;
    status.is_healthy = false;
    status.problems.push_back(
        fmt::format("volume {} is fenced on this host, and still has clients",
                    api::format_volume_name(attachment.tenant, attachment.volume_name)));
  }
} catch (const Error&) {
  // This host runs no agent, or the token is not a host's.
}

}  // namespace

api::ClusterStatus wait_for_healthy_status(Duration timeout) {
  api::ClusterStatus status;
  std::optional<Revision> start_revision;
  const auto is_confirmed = [&] {
    return timeout == 0s || status.heartbeat_revision > start_revision;
  };
  const auto get_pending = [&](api::ControlClient& client) -> Pending {
    status = client.get_cluster_status();
    if (!start_revision) start_revision = status.revision;
    if (status.is_healthy && is_confirmed()) add_export_problems(status);
    if (status.is_healthy)
      return is_confirmed() ? Pending{} : "waiting for a heartbeat of every node and controller";
    return fmt::format("{} stripes degraded; {}; {}", format_count(status.degraded_stripe_count),
                       format_recovery(status.recovery), status.problems.at(0));
  };
  if (poll_controllers(timeout, get_pending) || !status.is_healthy) return status;
  const bool is_decided = poll_controllers(kConfirmationTimeout, [&](api::ControlClient& client) {
    const Pending pending = get_pending(client);
    return status.is_healthy ? pending : Pending{};
  });
  if (is_decided) return status;
  throw Error(StatusCode::kUnavailable,
              "a node or a controller has sent no heartbeat since the command began");
}

}  // namespace keel::cli
