#pragma once

#include <span>
#include <string>
#include <vector>

#include "control_plane/api/volume.h"

namespace keel::controller {

inline constexpr std::size_t kLabelCountMax = 32;
inline constexpr std::size_t kLabelBytesMax = 2048;  // Of all keys and values of a volume.

// Removes the labels with `removed_keys` from `labels`, which are sorted by key, and then adds or
// replaces `new_labels`. Throws Error with kInvalidArgument.
void update_labels(std::vector<api::Label>& labels, std::span<const api::Label> new_labels,
                   std::span<const std::string> removed_keys = {});

}  // namespace keel::controller
