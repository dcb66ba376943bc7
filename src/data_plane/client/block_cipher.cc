#include "data_plane/client/block_cipher.h"

#include <gcrypt.h>

#include <array>

#include "common/base/assert.h"
#include "common/base/geometry.h"
#include "common/base/prefetch.h"
#include "data_plane/rpc/packet_key.h"

namespace keel::client {
namespace {

// The size of an XTS handle in libgcrypt 1.10. Any other size only makes prefetching less useful.
constexpr std::size_t kHandleBytes = 3 << 10;

gcry_cipher_hd_t open_cipher() {
  rpc::initialize_cipher_library();
  gcry_cipher_hd_t handle = nullptr;
  KEEL_ASSERT(gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_XTS, 0) == 0);
  return handle;
}

}  // namespace

BlockCipher::BlockCipher(const wire::VolumeKey& key) : handle_(open_cipher(), gcry_cipher_close) {
  KEEL_ASSERT(gcry_cipher_setkey(handle_.get(), key.data(), key.size()) == 0);
}

void BlockCipher::prefetch() const { prefetch_bytes(handle_.get(), kHandleBytes); }

void BlockCipher::encrypt(std::uint64_t volume_block, const std::byte* source,
                          std::byte* destination) {
  set_tweak(volume_block);
  KEEL_ASSERT(gcry_cipher_encrypt(handle_.get(), destination, kBlockBytes, source, kBlockBytes) ==
              0);
}

void BlockCipher::decrypt(std::uint64_t volume_block, const std::byte* source,
                          std::byte* destination) {
  set_tweak(volume_block);
  KEEL_ASSERT(gcry_cipher_decrypt(handle_.get(), destination, kBlockBytes, source, kBlockBytes) ==
              0);
}

void BlockCipher::set_tweak(std::uint64_t volume_block) {
  const std::array<std::uint64_t, 2> tweak{volume_block, 0};
  KEEL_ASSERT(gcry_cipher_setiv(handle_.get(), tweak.data(), sizeof(tweak)) == 0);
}

}  // namespace keel::client
