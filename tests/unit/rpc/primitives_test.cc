#include <openssl/evp.h>

#include <set>

#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

TEST(NumberSetTest, EqualsASetOfNumbers) {
  simulation::Random random{1};
  for (int round = 0; round < 200; ++round) {
    NumberSet numbers;
    std::set<std::uint64_t> expected;
    for (int step = 0; step < 30; ++step) {
      const std::uint64_t begin = random.draw_below(60);
      const std::uint64_t end = begin + random.draw_between(1, 6);
      numbers.insert(begin, end);
      for (std::uint64_t number = begin; number < end; ++number) expected.insert(number);

      for (std::uint64_t number = 0; number < 70; ++number)
        ASSERT_EQ(numbers.contains(number), expected.contains(number));
      ASSERT_EQ(numbers.get_end(), *expected.rbegin() + 1);
      ASSERT_FALSE(expected.contains(numbers.get_first_missing()));
      for (const NumberSet::Range& range : numbers.get_ranges())
        ASSERT_FALSE(expected.contains(range.begin - 1) || expected.contains(range.end));
    }
  }
}

// OpenSSL's result for a packet whose first `clear_bytes` are associated data.
std::vector<std::byte> seal_with_openssl(std::vector<std::byte> packet, int clear_bytes,
                                         const PacketKey::Secret& secret) {
  const std::array<std::uint8_t, 12> nonce{2, 1, 0, 0, 3, 0, 0, 0, 1, 0, 0, 0};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  auto* const bytes = reinterpret_cast<std::uint8_t*>(packet.data());
  std::uint8_t* const body = bytes + clear_bytes;
  const int body_bytes = static_cast<int>(packet.size() - sizeof(Tag)) - clear_bytes;
  int length = 0;
  EXPECT_TRUE(
      EVP_EncryptInit(context.get(), EVP_aes_128_ocb(), secret.data(), nonce.data()) &&
      EVP_EncryptUpdate(context.get(), nullptr, &length, bytes, clear_bytes) &&
      EVP_EncryptUpdate(context.get(), body, &length, body, body_bytes) &&
      EVP_EncryptFinal(context.get(), body + length, &length) &&
      EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(Tag), body + body_bytes));
  return packet;
}

TEST(PacketKeyTest, SealedPacketIsTheStandardOcb) {
  constexpr std::uint64_t kNumber = 0x3'0000'0102;
  simulation::Random random{1};
  PacketKey::Secret secret;
  random.fill_bytes(std::as_writable_bytes(std::span{secret}));
  PacketKey key{secret};
  for (int round = 0; round < 1000; ++round) {
    const std::size_t size_bytes =
        sizeof(PacketHeader) + (round < 50 ? round : random.draw_below(8900));
    const bool is_data = random.draw_chance(0.8);
    std::vector<std::byte> plaintext(size_bytes + sizeof(Tag));
    random.fill_bytes(plaintext);
    plaintext[0] = static_cast<std::byte>(is_data ? PacketType::kData : PacketType::kProbe);
    std::vector<std::byte> packet = plaintext;
    DeferredCopies copies;
    for (std::size_t offset = PacketKey::kClearBytes; is_data;) {
      offset += random.draw_from({0, 1}) * random.draw_below(200);
      if (offset + DeferredCopy::kBytesMin > size_bytes) break;
      const std::size_t length_bytes = std::min<std::size_t>(
          DeferredCopy::kBytesMin + random.draw_below(3000), size_bytes - offset);
      copies.push_back({Bytes{plaintext}.subspan(offset, length_bytes), &packet[offset]});
      std::fill_n(&packet[offset], length_bytes, std::byte{});
      offset += length_bytes;
    }
    key.seal_packet(packet, Role::kServer, kNumber, copies);
    ASSERT_EQ(
        packet,
        seal_with_openssl(
            plaintext, std::min(is_data ? PacketKey::kClearBytes : SIZE_MAX, size_bytes), secret));

    const auto open_copy = [&](Role sender, std::uint64_t number) {
      std::vector<std::byte> copy = packet;
      return key.open_packet(copy, sender, number);
    };
    ASSERT_FALSE(open_copy(Role::kClient, kNumber) || open_copy(Role::kServer, 0x0102));
    ASSERT_TRUE(key.open_packet(packet, Role::kServer, kNumber));
    ASSERT_TRUE(std::equal(packet.begin(), packet.end() - sizeof(Tag), plaintext.begin()));
  }
}

TEST(KeyExchangeTest, RefusesAPublicKeyOfLowOrder) {
  const KeyExchange exchange{Offer{}};
  EXPECT_FALSE(exchange.derive_session(Role::kServer, Greeting{}, exchange.make_greeting(1)));
}

}  // namespace
}  // namespace keel::rpc
