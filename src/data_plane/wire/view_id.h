#pragma once

#include <optional>

#include "common/base/ids.h"

// An attachment lasts from a client's attach to its detach, and is named by the epoch that the
// attach returned. Repairs, resumptions and handovers give it further lease epochs. Their views
// carry the attach epoch in the upper bits of their counter, so each member's durable promise
// proves on whose behalf it was made. See journal/attachments.md.

namespace keel::wire {

inline constexpr std::uint64_t kHasAttachEpoch = std::uint64_t{1} << (kEpochCounterBits - 1);
inline constexpr unsigned kAttachEpochShift = kEpochCounterBits - 1 - (64 - kEpochCounterBits);

// `attach_epoch` is that of StripeGrant.
constexpr ViewId make_first_view_id(LeaseEpoch lease_epoch,
                                    std::optional<LeaseEpoch> attach_epoch) {
  const std::uint64_t counter =
      attach_epoch ? kHasAttachEpoch | to_integer(*attach_epoch) << kAttachEpochShift : 0;
  return ViewId{to_integer(get_first_of_epoch<ViewId>(lease_epoch)) | counter};
}

constexpr LeaseEpoch get_attach_epoch(ViewId view_id) {
  if ((to_integer(view_id) & kHasAttachEpoch) == 0) return get_epoch(view_id);
  return static_cast<LeaseEpoch>((to_integer(view_id) & (kHasAttachEpoch - 1)) >>
                                 kAttachEpochShift);
}

}  // namespace keel::wire
