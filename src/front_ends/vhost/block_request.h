#pragma once

#include <optional>
#include <string_view>

#include "front_ends/exports/volume.h"
#include "front_ends/vhost/descriptor_chain.h"
#include "keel/request.h"

namespace keel::vhost {

// Returns the virtio-blk features of `volume`, and its configuration space.
std::uint64_t get_block_features(const exports::Volume& volume);
virtio_blk_config get_block_config(const exports::Volume& volume);

// One virtio-blk request: translates its chain to a Request whose data is the guest's own buffers,
// and writes the result to the chain.
class BlockRequest : public Request {
 public:
  // Throws Error if the chain is malformed, or has no room for a header and a status.
  static DescriptorChain read_chain(const GuestMemory& memory, Bytes descriptor_table,
                                    std::uint16_t head);
  // `chain` must come from read_chain.
  explicit BlockRequest(DescriptorChain&& chain) : chain_(std::move(chain)) {}

  // Returns the result of a request that needs no submission. Otherwise it sets up the Request.
  std::optional<StatusCode> prepare(const exports::Volume& volume, std::string_view serial_number);
  // Limits a prepared write to its first part of at most `size_bytes`, a multiple of kBlockBytes.
  // Parts end at block boundaries, so each block is still written atomically.
  void split_write(std::uint64_t size_bytes);
  // Sets up the Request for the next part. Returns false after the last.
  bool try_advance_part();
  // Returns the length of all parts.
  std::uint64_t get_total_bytes() const {
    return completed_bytes_ + length_bytes + remaining_bytes_;
  }
  // Returns the length for the used ring.
  std::uint32_t write_status(const GuestMemory& memory, StatusCode code) const;

  MutableBytes get_data(std::uint64_t data_offset_bytes) const override;

 private:
  std::optional<StatusCode> prepare_zeroing(bool is_discard, const exports::Volume& volume);
  std::optional<StatusCode> set_range(std::uint64_t sector, std::uint64_t size_bytes,
                                      const exports::Volume& volume);
  std::uint64_t get_status_offset() const { return chain_.writable.get_size_bytes() - 1; }

  DescriptorChain chain_;
  std::uint32_t output_bytes_ = 0;  // What the device may have written before the status.
  std::uint32_t part_bytes_max_ = 0;
  std::uint32_t completed_bytes_ = 0;  // Before the current part.
  std::uint32_t remaining_bytes_ = 0;  // After it.
  bool is_zero_fill_ = false;
  bool is_supported_ = true;
};

}  // namespace keel::vhost
