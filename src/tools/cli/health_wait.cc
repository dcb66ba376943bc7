#include "tools/cli/health_wait.h"

#include <fmt/format.h>

#include "tools/cli/clients.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

// A silent process counts as down after node_timeout, which normally ends the wait much earlier.
constexpr Duration kConfirmationTimeout = 1min;

void add_problem(api::ClusterStatus& status, std::string problem) {
  status.is_healthy = false;
  status.problems.push_back(std::move(problem));
}

// Controllers do not know of an export whose lease has ended, or whose agent cannot reach them.
void add_export_problems(api::ClusterStatus& status) {
  std::vector<agent::AttachmentInfo> attachments;
  try {
    attachments = connect_to_agent().list_attachments();
  } catch (const agent::NoAgentError&) {
    return;
  } catch (const Error& error) {
    // Otherwise this host has no agent, or the token is not a host's.
    if (error.get_code() == StatusCode::kUnavailable)
      add_problem(status, fmt::format("this host's agent reaches no controller: {}", error.what()));
  }
  for (const agent::AttachmentInfo& attachment : attachments) {
    const std::string name = api::format_volume_name(attachment.tenant, attachment.volume_name);
    if (attachment.state == agent::AttachmentState::kFenced && attachment.connection_count > 0)
      add_problem(status,
                  fmt::format("volume {} is fenced on this host, and still has clients", name));
    if (attachment.state == agent::AttachmentState::kAttaching) {
      add_problem(status,
                  fmt::format("volume {} waits on this host for a controller or its nodes", name));
    }
    if (attachment.has_stale_memory) {
      add_problem(
          status,
          fmt::format(
              "volume {} serves no request on this host, because its guest migrated "
              "while QEMU was disconnected from the source's agent; end this QEMU and resume the "
              "source's (but reset the guest if it has written to a disk that does not wait), "
              "or attach again with --allow-stale-memory if the guest read nothing "
              "during this migration before that disconnection",
              name));
    }
  }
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
