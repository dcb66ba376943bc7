#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// `time_ms` is the Unix time.
api::BackupStatus get_backup_status(const Context& context, std::uint64_t time_ms);

}  // namespace keel::controller
