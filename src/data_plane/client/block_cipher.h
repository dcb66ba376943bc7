#pragma once

#include <cstdint>
#include <memory>

#include "common/base/bytes.h"
#include "data_plane/wire/lease.h"

struct gcry_cipher_handle;

namespace keel::client {

// AES-256-XTS with one block as the data unit and its index in the volume as the tweak, so that
// neither the network nor a node sees plaintext. Source and destination are one block each, and
// may be the same.
class BlockCipher {
 public:
  explicit BlockCipher(const wire::VolumeKey& key);

  // Starts to load the key schedules.
  void prefetch() const;
  void encrypt(std::uint64_t volume_block, const std::byte* source, std::byte* destination);
  void decrypt(std::uint64_t volume_block, const std::byte* source, std::byte* destination);

 private:
  void set_tweak(std::uint64_t volume_block);

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> handle_;
};

}  // namespace keel::client
