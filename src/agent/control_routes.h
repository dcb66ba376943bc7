#pragma once

// The HTTP API on the control socket. Bodies are JSON. A failure has a status other than 200 and
// the body {"code": StatusCode as a number, "message": text}.

namespace keel::agent {

// POST {"volume_name": text, "force": boolean} returns an AttachmentInfo.
inline constexpr const char* kAttachRoute = "/v1/attach";
// POST {"volume_name": text} returns {}.
inline constexpr const char* kDetachRoute = "/v1/detach";
// GET returns an array of AttachmentInfo.
inline constexpr const char* kAttachmentsRoute = "/v1/attachments";

inline constexpr const char* kJsonContentType = "application/json";

}  // namespace keel::agent
