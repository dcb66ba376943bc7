#include "control_plane/controller/database/controller_table.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "keel/status.h"

namespace keel {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Release, version, lowest_level, highest_level)

}  // namespace keel

namespace keel::controller {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ControllerHeartbeat, newest_key_id, problems,
                                                loss_evidence, release)

std::string encode_heartbeat(const ControllerHeartbeat& heartbeat) {
  return nlohmann::json(heartbeat).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void ControllerTable::apply_heartbeat(const std::string& key,
                                      const std::optional<std::string>& value, Revision revision,
                                      TimePoint now) {
  const std::string name = key.substr(kControllerKeyPrefix.size());
  entries_.erase(name);
  try {
    if (value) entries_[name] = {nlohmann::json::parse(*value), revision, now};
  } catch (const nlohmann::json::exception&) {
    entries_[name] = {{.problems = {"its heartbeat has an unknown format"}}, revision, now};
  }
}

void ControllerTable::check_newest_key(const Context& context) const {
  const std::string key_id = security::format_hex(context.cluster_keys->get_newest_id());
  for (const auto& [name, entry] : entries_) {
    if (entry.heartbeat.newest_key_id == key_id) continue;
    throw Error(StatusCode::kBusy,
                fmt::format("the last cluster key of controller \"{}\" is {}, not {}; install the "
                            "same cluster.keys on every controller and start it, or run `keel "
                            "controller remove` if it will not return",
                            name, entry.heartbeat.newest_key_id, key_id));
  }
}

}  // namespace keel::controller
