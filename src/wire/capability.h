#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "base/ids.h"
#include "qos/settings.h"
#include "store/snapshot.h"

namespace keel::wire {

// The positions in a stripe group. Slots 0 and 1 are the replicas.
inline constexpr std::uint32_t kWitnessSlot = 2;
inline constexpr std::uint32_t kMemberCount = 3;
// The member that is to replace the one in Capability::replaced_slot, if any.
inline constexpr std::uint32_t kCandidateSlot = 3;
inline constexpr std::uint32_t kSlotCount = 4;

struct MemberLocation {
  MemberId member_id{};
  StoreId store_id{};

  bool operator==(const MemberLocation&) const = default;
};

// The controller's permission to use one stripe under one lease. It ends with its lease epoch, not
// with time, so I/O outlives a control-plane outage.
struct Capability {
  VolumeId volume_id{};
  // A revision at which all these members existed. A shard creates a member on first use only if
  // it has not yet applied the list of members of this revision, so a deleted one never returns.
  Revision issued_revision{};
  LeaseEpoch lease_epoch{};
  std::uint32_t stripe_index = 0;
  std::uint32_t stripe_count = 0;
  std::uint32_t replaced_slot = 0;
  std::uint64_t volume_block_count = 0;
  qos::Settings qos;
  std::array<MemberLocation, kSlotCount> members{};
  store::Origin origin{};
  // 1 for a clone that only reads its origin. Its members store no blocks of their own.
  std::uint64_t is_read_only = 0;
  store::Ancestors ancestors{};

  bool has_candidate() const { return members[kCandidateSlot].member_id != MemberId{}; }
  bool operator==(const Capability&) const = default;
};
static_assert(Packed<Capability> && sizeof(Capability) == 232);

using Digest = std::array<std::uint8_t, 32>;
using ClusterSecret = Digest;  // Known to controllers and nodes only.
using Challenge = std::array<std::uint8_t, 16>;

// Returns HMAC-SHA256(secret, capability). The signature is also the key that proves possession,
// so it is never sent to a shard.
Digest sign_capability(const ClusterSecret& secret, const Capability& capability);

// Returns HMAC-SHA256(signature, challenge), which is valid on the challenge's connection only.
Digest compute_proof(const Digest& signature, const Challenge& challenge);
bool verify_proof(const Digest& signature, const Challenge& challenge, const Digest& proof);

// Returns the challenge of a shard's connection. `seed` is random for each start of the shard.
Challenge derive_challenge(const Digest& seed, std::uint64_t connection_number);

}  // namespace keel::wire
