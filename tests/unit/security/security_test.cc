#include "common/config/files.h"
#include "control_plane/security/certificates.h"
#include "control_plane/security/cluster_keys.h"
#include "support/error_matchers.h"
#include "support/temporary_directory.h"

namespace keel::security {
namespace {

constexpr wire::VolumeKey kVolumeKey{1, 2, 3};

TEST(SecretsTest, HashEqualsThatOfSha256sum) {
  EXPECT_EQ(format_hex(compute_sha256("abc")),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(ClusterKeysTest, OnlyTheWrappingKeyUnwraps) {
  const ClusterKeys keys{std::vector<std::string>{"old", "new"}};
  WrappedKey wrapped_key = keys.wrap_key(kVolumeKey, keys.get_newest_id());
  EXPECT_EQ(ClusterKeys{{"new"}}.unwrap_key(wrapped_key), kVolumeKey);
  EXPECT_ERROR(ClusterKeys{{"old"}}.unwrap_key(wrapped_key), kUnavailable, "lacks the cluster key");
  wrapped_key.cluster_key_id = keys.get_oldest_id();
  EXPECT_ERROR(keys.unwrap_key(wrapped_key), kInternal, "damaged");
}

TEST(ClusterKeysTest, AlteredCiphertextNeverYieldsAKey) {
  const ClusterKeys keys{{"key"}};
  for (std::size_t index = 0; index < sizeof(WrappedKey::ciphertext); ++index) {
    WrappedKey wrapped_key = keys.wrap_key(kVolumeKey, keys.get_newest_id());
    wrapped_key.ciphertext[index] ^= 1;
    EXPECT_ERROR(keys.unwrap_key(wrapped_key), kInternal, "damaged");
  }
}

TEST(ClusterKeysTest, EmptyFileAndShortKeyAreRejected) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.keys";
  for (const std::string& text : {std::string{"\n"}, generate_random_hex() + "\nshort\n"}) {
    config::write_private_file(path, text);
    EXPECT_ERROR(ClusterKeys::load_file(path), kInvalidArgument, "at least 32 characters");
  }
}

TEST(CertificatesTest, AuthorityNeedsItsOwnKey) {
  const KeyPair mismatched{create_authority().certificate, create_authority().private_key};
  EXPECT_ERROR(issue_certificate(mismatched, "::1"), kInvalidArgument, "mismatch");
}

}  // namespace
}  // namespace keel::security
