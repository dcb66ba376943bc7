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

// Hosts of different architectures compute it with different libraries.
TEST(PacketKeyTest, TagIsTheStandardGmac) {
  simulation::Random random{1};
  PacketKey::Secret secret;
  random.fill_bytes(std::as_writable_bytes(std::span{secret}));
  const PacketKey key{secret};
  const std::array<std::uint8_t, 12> nonce{2, 1, 0, 0, 3, 0, 0, 0, 1, 0, 0, 0};
  for (const int size_bytes : {28, 129, 1456, 4261, 8936}) {
    std::vector<std::byte> packet(size_bytes + sizeof(Tag));
    random.fill_bytes(packet);
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
    Tag expected;
    int length = 0;
    ASSERT_TRUE(
        EVP_EncryptInit(context.get(), EVP_aes_128_gcm(), secret.data(), nonce.data()) &&
        EVP_EncryptUpdate(context.get(), nullptr, &length,
                          reinterpret_cast<const std::uint8_t*>(packet.data()), size_bytes) &&
        EVP_EncryptFinal(context.get(), expected.data(), &length) &&
        EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, sizeof(Tag), expected.data()));
    EXPECT_EQ(key.write_tag(packet, Role::kServer, 0x3'0000'0102), expected);
    EXPECT_TRUE(key.verify_tag(packet, Role::kServer, 0x3'0000'0102));
    EXPECT_FALSE(key.verify_tag(packet, Role::kClient, 0x3'0000'0102));
    EXPECT_FALSE(key.verify_tag(packet, Role::kServer, 0x0102));
  }
}

TEST(KeyExchangeTest, RefusesAPublicKeyOfLowOrder) {
  const KeyExchange exchange{Offer{}};
  EXPECT_FALSE(exchange.derive_session(Role::kServer, Greeting{}, exchange.make_greeting(1)));
}

}  // namespace
}  // namespace keel::rpc
