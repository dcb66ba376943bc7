#include "data_plane/wire/capability.h"

#include <gtest/gtest.h>

namespace keel::wire {
namespace {

std::vector<std::byte> make_bytes(std::initializer_list<std::uint8_t> values) {
  const Bytes bytes = std::as_bytes(std::span{values});
  return {bytes.begin(), bytes.end()};
}

TEST(CapabilityEncodingTest, HasTheNumberAndValueOfEachNonzeroField) {
  Capability capability{.volume_id = VolumeId{0x0102}};
  capability.members[1].store_id = StoreId{7};
  EXPECT_EQ(encode_capability(capability), make_bytes({1,   2, 1, 0, 0, 0, 0, 0, 0,  //
                                                       11,  1, 0, 0, 0, 0, 0, 0, 0,  //
                                                       16,  2, 0, 0, 0, 0, 0, 0, 0,  //
                                                       131, 7, 0, 0, 0, 0, 0, 0, 0}));
}

// It fails if a new field of Capability lacks a number.
TEST(CapabilityEncodingTest, EveryByteIsSignedAndDecoded) {
  static_assert(Packed<Capability>);
  const Digest signature = sign_capability({}, {});
  for (std::size_t index = 0; index < sizeof(Capability); ++index) {
    Capability capability;
    std::as_writable_bytes(std::span{&capability, 1})[index] ^= std::byte{1};
    EXPECT_NE(sign_capability({}, capability), signature) << "index=" << index;
    EXPECT_EQ(decode_capability(encode_capability(capability)), capability) << "index=" << index;
  }
}

TEST(CapabilityEncodingTest, RefusesAnyOtherEncoding) {
  ASSERT_TRUE(decode_capability(make_bytes({4, 1, 0, 0, 0, 0, 0, 0, 0})));
  EXPECT_FALSE(decode_capability(make_bytes({4, 1, 0, 0, 0, 0, 0, 0}))) << "truncated";
  EXPECT_FALSE(decode_capability(make_bytes({4, 0, 0, 0, 0, 0, 0, 0, 0}))) << "zero";
  EXPECT_FALSE(decode_capability(make_bytes({4, 1, 0, 0, 0, 1, 0, 0, 0}))) << "above 32 bits";
  EXPECT_FALSE(decode_capability(make_bytes({99, 1, 0, 0, 0, 0, 0, 0, 0}))) << "unknown number";
  EXPECT_FALSE(decode_capability(make_bytes({4, 1, 0, 0, 0, 0, 0, 0, 0,  //
                                             3, 1, 0, 0, 0, 0, 0, 0, 0})))
      << "descending numbers";
}

}  // namespace
}  // namespace keel::wire
