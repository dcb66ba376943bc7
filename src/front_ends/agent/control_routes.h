#pragma once

#include "common/base/time.h"

// The HTTP API on the control socket. Bodies are JSON. A failure has a status other than 200 and
// the body {"code": StatusCode as a number, "message": text}. A request needs a host's bearer
// token. Beside "volume_name" it may have "tenant".

namespace keel::agent {

// POST {"volume_name": text, "force": boolean, "vhost": boolean, "nvme": boolean, "standby":
// boolean, "allow_reconnect": boolean, "allow_stale_memory": boolean, "caller_process_ids":
// [number]} returns an AttachmentInfo.
inline constexpr const char* kAttachRoute = "/v1/attach";
// POST {"volume_name": text, "force": boolean} returns {}.
inline constexpr const char* kDetachRoute = "/v1/detach";
// POST {"volume_name": text} returns an AttachmentInfo with the URI for TCP.
inline constexpr const char* kTcpExportRoute = "/v1/export-over-tcp";
// POST {"volume_name": text} returns an AttachmentInfo, or null.
inline constexpr const char* kLookupRoute = "/v1/look-up";
// GET returns an array of AttachmentInfo.
inline constexpr const char* kAttachmentsRoute = "/v1/attachments";

// Longer than any operation of the agent, which has timeouts of its own with better messages.
inline constexpr Duration kReplyTimeout = 3min;

}  // namespace keel::agent
