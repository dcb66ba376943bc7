#pragma once

#include "front_ends/agent/agent_client.h"
#include "front_ends/mapping/nvme_device.h"

// The block device of an NVMe attachment of this host's agent. Functions throw Error, and can be
// repeated after an interruption.
namespace keel::mapping {

// `attachment` must be the result of an attach, which has the secret. Removes the devices of the
// volume's earlier attachments. Throws kConflict if another NVMe host is connected, unless
// `is_forced`.
DevicePaths connect_attachment(const agent::AttachmentInfo& attachment, bool is_forced);

// `attachment` must be from a lookup or a listing.
std::optional<std::filesystem::path> find_mapped_device(const agent::AttachmentInfo& attachment);

// Throws kConflict if the device is in use, or the attachment has another protocol.
void disconnect_attachment(const agent::AttachmentInfo& attachment);

}  // namespace keel::mapping
