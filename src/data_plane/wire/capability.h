#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/endpoint.h"
#include "common/base/ids.h"
#include "common/model/quorum.h"
#include "common/model/snapshot.h"
#include "data_plane/qos/settings.h"

namespace keel::wire {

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
  // By the member in kCandidateSlot, if there is one. It is kCandidateSlot itself if that member is
  // to become a third replica.
  std::uint32_t replaced_slot = 0;
  std::uint64_t volume_block_count = 0;
  qos::Settings qos;
  std::array<MemberLocation, kSlotCount> members{};
  Origin origin{};
  // 1 for a clone that only reads its origin. Its members store no blocks of their own.
  std::uint32_t is_read_only = 0;
  std::uint32_t copy_count = kCopyCountMin;
  Ancestors ancestors{};

  QuorumLayout get_layout() const { return copy_count == 3 ? kThreeCopies : kTwoCopies; }
  bool has_candidate() const { return members[kCandidateSlot].member_id != MemberId{}; }
  bool operator==(const Capability&) const = default;
};

// The form that is signed and sent: for each field that is not zero, in ascending order, its number
// in one byte and its value in eight, little-endian. So a new field changes no existing signature.
std::vector<std::byte> encode_capability(const Capability& capability);
// Returns nothing unless `encoding` is a result of encode_capability, without unknown fields.
std::optional<Capability> decode_capability(Bytes encoding);

using Digest = std::array<std::uint8_t, 32>;
using ClusterSecret = Digest;  // Known to controllers only.
using NodeKey = Digest;        // Known to controllers and one node.
using Challenge = std::array<std::uint8_t, 16>;

// The header of the holder's kSync or kRepair, which each request of that pull must repeat. A
// holder's own channel has an empty scope.
struct PullScope {
  ViewId view_id{};
  Sequence settled_through{};
  Sequence delta_base{};

  bool is_empty() const { return *this == PullScope{}; }
  bool operator==(const PullScope&) const = default;
};

NodeKey derive_node_key(const ClusterSecret& secret, std::string_view node_name);

// Returns the HMAC-SHA256 of the capability's encoding. The signature is also the key with which
// both ends of a channel prove that they know it, so it is never sent to a shard.
Digest sign_capability(const Digest& key, const Capability& capability);

// Returns the ticket with which a member pulls from the member that `signature` opens. It takes the
// place of the signature in the proof, and permits only pulls within `scope`.
Digest derive_pull_ticket(const Digest& signature, const PullScope& scope);
// Encrypts or decrypts a ticket on its way from the holder to the pulling member, so that a
// listener on the network cannot use it. The other arguments determine the ticket, so no mask
// covers two.
Digest mask_pull_ticket(const Digest& ticket, const Digest& target_signature, MemberId source_id,
                        const PullScope& scope);

// Returns the HMAC-SHA256 of one side's challenge in an rpc::Binding. It is valid only for that
// side of that connection.
Digest compute_proof(const Digest& signature, const Challenge& challenge);
bool verify_proof(const Digest& signature, const Challenge& challenge, const Digest& proof);

}  // namespace keel::wire
