#include "control_plane/controller/logic/volumes/labels.h"

#include <fmt/core.h>

#include <algorithm>

#include "keel/status.h"

namespace keel::controller {
namespace {

void validate_key(const std::string& key) {
  api::validate_new_name("a label's key", key);
  if (key.find('=') != std::string::npos)
    throw Error(StatusCode::kInvalidArgument, "a label's key must not contain \"=\"");
}

}  // namespace

void update_labels(std::vector<api::Label>& labels, std::span<const api::Label> new_labels,
                   std::span<const std::string> removed_keys) {
  std::ranges::for_each(removed_keys, validate_key);
  std::erase_if(labels, [&](const api::Label& label) {
    return std::ranges::count(removed_keys, label.key) > 0;
  });
  for (const api::Label& label : new_labels) {
    validate_key(label.key);
    if (!label.value.empty()) api::validate_new_name("a label's value", label.value);
    const auto position = std::ranges::lower_bound(labels, label.key, {}, &api::Label::key);
    if (position != labels.end() && position->key == label.key) {
      *position = label;
    } else if (labels.size() < kLabelCountMax) {
      labels.insert(position, label);
    } else {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("a volume can have at most {} labels", kLabelCountMax));
    }
  }
  std::size_t size_bytes = 0;
  for (const api::Label& label : labels) size_bytes += label.key.size() + label.value.size();
  if (size_bytes > kLabelBytesMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the volume's labels would have {} bytes; the limit is {}", size_bytes,
                            kLabelBytesMax));
  }
}

}  // namespace keel::controller
