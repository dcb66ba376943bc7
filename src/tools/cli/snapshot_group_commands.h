#pragma once

#include "control_plane/api/control_client.h"

namespace keel::cli {

// `text` is SNAPSHOT, or VOLUME@SNAPSHOT of any member. Throws Error unless it names one group.
api::SnapshotGroupInfo select_group(api::ControlClient& client, const std::string& text);

}  // namespace keel::cli
