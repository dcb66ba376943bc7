#pragma once

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// Returns the attachment's totals, if `report` has any.
std::optional<AttachmentIo> get_reported_io(const wire::LeaseReport& report);

// Returns the part of `reported` that the volume's account does not include yet.
IoTotals get_unrecorded_io(const VolumeRecord& volume, const AttachmentIo& reported);

// Both add that part to the account, and return whether there was any.
bool add_reported_io(VolumeRecord& volume, const AttachmentIo& reported);
bool add_reported_io(VolumeRecord& volume, const wire::LeaseReport& report);

}  // namespace keel::controller
