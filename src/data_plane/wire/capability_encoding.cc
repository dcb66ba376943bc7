#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <type_traits>

#include "data_plane/wire/capability.h"

namespace keel::wire {
namespace {

constexpr std::size_t kFieldBytes = 1 + sizeof(std::uint64_t);

// Calls `visit` with the number of each field and the field, in ascending order. A number keeps its
// meaning in all releases, and the value zero of a new field must mean the earlier behavior.
void for_each_field(auto& capability, const auto& visit) {
  visit(1, capability.volume_id);
  visit(2, capability.issued_revision);
  visit(3, capability.lease_epoch);
  visit(4, capability.stripe_index);
  visit(5, capability.stripe_count);
  visit(6, capability.replaced_slot);
  visit(7, capability.volume_block_count);
  visit(8, capability.qos.reservation_iops);
  visit(9, capability.qos.limit_iops);
  visit(10, capability.qos.limit_bytes_per_second);
  visit(11, capability.qos.weight);
  visit(12, capability.qos.algorithm);
  visit(13, capability.origin.volume_id);
  visit(14, capability.origin.sequence);
  visit(15, capability.is_read_only);
  visit(16, capability.copy_count);
  for (std::size_t number = 128; auto& member : capability.members) {
    visit(number++, member.member_id);
    visit(number++, member.store_id);
  }
  for (std::size_t number = 192; auto& ancestor : capability.ancestors) {
    visit(number++, ancestor.volume_id);
    visit(number++, ancestor.sequence);
  }
}

}  // namespace

std::vector<std::byte> encode_capability(const Capability& capability) {
  std::vector<std::byte> encoding;
  encoding.reserve(sizeof(capability));
  for_each_field(capability, [&](std::uint8_t number, auto field) {
    const std::uint64_t value = boost::endian::native_to_little(static_cast<std::uint64_t>(field));
    if (value == 0) return;
    const Bytes bytes = get_object_bytes(value);
    encoding.push_back(std::byte{number});
    encoding.insert(encoding.end(), bytes.begin(), bytes.end());
  });
  return encoding;
}

std::optional<Capability> decode_capability(Bytes encoding) {
  Capability capability;
  Bytes rest = encoding;
  for_each_field(capability, [&](std::uint8_t number, auto& field) {
    std::uint64_t value = 0;
    if (rest.size() >= kFieldBytes && rest[0] == std::byte{number}) {
      value = boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(&rest[1]));
      rest = rest.subspan(kFieldBytes);
    }
    field = static_cast<std::remove_reference_t<decltype(field)>>(value);
  });
  // This also refuses an explicit zero, and a value that is too large for its field.
  if (!std::ranges::equal(encode_capability(capability), encoding)) return std::nullopt;
  return capability;
}

}  // namespace keel::wire
