#include "control_plane/api/upgrade.h"

#include <fmt/format.h>

#include "control_plane/api/volume.h"
#include "keel/status.h"

namespace keel::api {

void check_release(std::string_view daemon, const Release& release, FeatureLevel cluster_level) {
  validate_name("version", release.version);
  if (release.supports_level(cluster_level)) return;
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("the cluster has feature level {}, but {} runs Keel {}, which supports {} to {}; "
                  "{}",
                  cluster_level, daemon, release.version, release.lowest_level,
                  release.highest_level,
                  cluster_level > release.highest_level
                      ? "install a later release there"
                      : "install an earlier release there, and run `keel cluster upgrade` first"));
}

}  // namespace keel::api
