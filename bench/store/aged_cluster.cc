// What the linker replaces in `keel` to make `keel_aged`, whose cluster runs on aged stores of many
// TiB in a few GiB of memory. It loses data and encrypts nothing, so it is only for benchmarks. See
// journal/aged-cluster.md.

#include <gcrypt.h>

#include <cstring>
#include <fstream>
#include <map>

#include "aged_device.h"
#include "data_plane/media/ram_device.h"
#include "data_plane/store/store.h"
#include "keel/status.h"

namespace keel::bench {

using OpenDevice = std::unique_ptr<io::Device>(reactor::Reactor&, const media::DeviceOptions&);
OpenDevice open_real_device asm("__real_" KEEL_OPEN_RAM_DEVICE);
OpenDevice open_aged_device asm("__wrap_" KEEL_OPEN_RAM_DEVICE);

using SetTweak = gcry_error_t(gcry_cipher_hd_t, const void*, std::size_t);
SetTweak set_real_tweak asm("__real_gcry_cipher_setiv");
SetTweak record_tweak asm("__wrap_gcry_cipher_setiv");

using Transform = gcry_error_t(gcry_cipher_hd_t, void*, std::size_t, const void*, std::size_t);
Transform encrypt_block asm("__real_gcry_cipher_encrypt");
Transform decrypt_block asm("__real_gcry_cipher_decrypt");
Transform discard_encryption asm("__wrap_gcry_cipher_encrypt");
Transform discard_decryption asm("__wrap_gcry_cipher_decrypt");

namespace {

struct VolumeSize {
  std::uint64_t size_bytes = 0;
  StripeLayout layout;
};

// Packets use the same functions, with a shorter nonce than the 16 bytes of a block's tweak.
thread_local gcry_cipher_hd_t block_cipher_handle;
thread_local std::uint64_t current_volume_block;
thread_local std::array<std::byte, kBlockBytes> discarded_block;

// The members keep their identity and protocol state, so the controller accepts the new store.
std::unique_ptr<io::Device> age_store(store::Store& store,
                                      const std::map<VolumeId, VolumeSize>& volumes) {
  std::vector<AgedMember> members;
  std::vector<StripeLayout> layouts;
  for (const store::MemberStore* const member : store.list_members()) {
    const VolumeSize& volume = volumes.at(member->get_record().volume_id);
    AgedMember& aged = members.emplace_back(
        AgedMember{.record = member->get_record(), .state = member->get_state()});
    if (member->get_tail_size() > 0)
      aged.state.settled_through = member->get_tail_extent(member->get_tail_size() - 1).sequence;
    if (aged.record.role == MemberRole::kReplica)
      aged.leaf_count = volume.layout.count_stripe_blocks(aged.record.stripe_index,
                                                          volume.size_bytes / kBlockBytes) /
                        store::kLeafEntryCount;
    layouts.push_back(volume.layout);
  }
  return create_aged_device(store.get_store_id(),
                            {store.get_generation(), store.get_reconciled_revision()},
                            std::move(members), std::move(layouts));
}

}  // namespace

// If the file PATH.aged exists, the store at PATH only supplies the members. Each line of that file
// has the hexadecimal volume_id, size_bytes and stripe_count of a volume.
std::unique_ptr<io::Device> open_aged_device(reactor::Reactor& reactor,
                                             const media::DeviceOptions& options) {
  std::map<VolumeId, VolumeSize> volumes;
  std::ifstream file{options.path.native() + ".aged"};
  for (std::uint64_t id = 0; file >> std::hex >> id >> std::dec;) {
    VolumeSize& volume = volumes[VolumeId{id}];
    file >> volume.size_bytes >> volume.layout.stripe_count;
  }
  if (volumes.empty()) return open_real_device(reactor, options);

  BufferPool buffer_pool;
  std::unique_ptr<store::Store> store;  // It outlives the device.
  const std::unique_ptr<io::Device> device = open_real_device(reactor, options);
  store = store::open_store(*device, buffer_pool, {.is_unchanged_until_commit = true});
  while (store->get_status() == store::StoreStatus::kOpening) {
    device->poll(BootClock::now());
    store->poll(BootClock::now());
  }
  if (store->get_status() != store::StoreStatus::kReady)
    throw Error(StatusCode::kInternal, store->get_error());
  return age_store(*store, volumes);
}

gcry_error_t record_tweak(gcry_cipher_hd_t handle, const void* tweak, std::size_t size_bytes) {
  block_cipher_handle = size_bytes == 16 ? handle : nullptr;
  std::memcpy(&current_volume_block, tweak, sizeof(current_volume_block));
  return set_real_tweak(handle, tweak, size_bytes);
}

// Both take the cipher's time, but pass on plaintext, which the device can compress.
gcry_error_t discard_encryption(gcry_cipher_hd_t handle, void* output, std::size_t output_bytes,
                                const void* input, std::size_t input_bytes) {
  if (handle != block_cipher_handle)
    return encrypt_block(handle, output, output_bytes, input, input_bytes);
  const gcry_error_t error =
      encrypt_block(handle, discarded_block.data(), kBlockBytes, input, input_bytes);
  std::memmove(output, input, output_bytes);
  return error;
}

// The expected aged block reads as zeros, which a BlockVerifier accepts only before the block's
// first write. It rejects any other aged block.
gcry_error_t discard_decryption(gcry_cipher_hd_t handle, void* output, std::size_t output_bytes,
                                const void* input, std::size_t input_bytes) {
  if (handle != block_cipher_handle)
    return decrypt_block(handle, output, output_bytes, input, input_bytes);
  const gcry_error_t error =
      decrypt_block(handle, discarded_block.data(), kBlockBytes, input, input_bytes);
  if (is_aged_block({static_cast<const std::byte*>(input), input_bytes}, current_volume_block)) {
    std::memset(output, 0, output_bytes);
  } else {
    std::memmove(output, input, output_bytes);
  }
  return error;
}

}  // namespace keel::bench
