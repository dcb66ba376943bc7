#include <fmt/core.h>

#include "common/logging/log.h"
#include "front_ends/csi/catalog.h"
#include "front_ends/csi/fields.h"
#include "front_ends/csi/services.h"

// A volume is published to a node while it is assigned to that host.
namespace keel::csi {
namespace {

// The hosts that have, or have had, a token.
class KnownHosts {
 public:
  bool contains_host(api::ControlClient& client, const std::string& host_name) {
    const std::lock_guard lock{mutex_};
    if (!host_names_.contains(host_name)) {
      for (const api::TokenInfo& token : client.list_tokens())
        if (token.host_name) host_names_.insert(*token.host_name);
    }
    return host_names_.contains(host_name);
  }

 private:
  std::mutex mutex_;
  std::set<std::string> host_names_;
};

v1::Empty publish_volume(api::ControlClient& client, KnownHosts& hosts,
                         const v1::ControllerPublishVolumeRequest& request) {
  const std::string& host_name = require_field("node_id", request.node_id());
  validate_capability(request.volume_capability());
  const api::VolumeInfo volume = get_volume(client, request.volume_id());
  if (std::ranges::count(volume.host_names, host_name) > 0) return {};
  if (!hosts.contains_host(client, host_name)) {
    throw CallError(CallCode::kNotFound,
                    fmt::format("host \"{}\" has no token; see `keel token list`", host_name));
  }
  if (!volume.host_names.empty()) {
    throw CallError(CallCode::kFailedPrecondition,
                    fmt::format("volume \"{}\" is assigned to host \"{}\"", volume.name,
                                volume.host_names.front()));
  }
  client.set_assignment(volume.volume_id, host_name, /*is_assigned=*/true);
  logging::log_info("published a volume", {{"volume", volume.name}, {"host", host_name}});
  return {};
}

// The orchestrator calls this without an unstage when it has given the node up. The node may still
// be running, so its attachment is revoked, and the next one fences it.
v1::Empty unpublish_volume(api::ControlClient& client,
                           const v1::ControllerUnpublishVolumeRequest& request) {
  const std::optional<api::VolumeInfo> volume = find_volume(client, request.volume_id());
  if (!volume) return {};
  for (const std::string& host_name : volume->host_names) {
    if (!request.node_id().empty() && host_name != request.node_id()) continue;
    client.set_assignment(volume->volume_id, host_name, /*is_assigned=*/false, /*is_forced=*/true);
    logging::log_info(
        "unpublished a volume",
        {{"volume", volume->name}, {"host", host_name}, {"holder", volume->holder.value_or("")}});
  }
  return {};
}

}  // namespace

void add_publication_methods(Methods& methods, api::ControlClient& client) {
  methods.add_volume_method<v1::ControllerPublishVolumeRequest>(
      "Controller/ControllerPublishVolume",
      [&client, hosts = std::make_shared<KnownHosts>()](const auto& request) {
        return publish_volume(client, *hosts, request);
      });
  methods.add_volume_method<v1::ControllerUnpublishVolumeRequest>(
      "Controller/ControllerUnpublishVolume", std::bind_front(unpublish_volume, std::ref(client)));
}

}  // namespace keel::csi
