#include "front_ends/vhost/block_request.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/geometry.h"
#include "front_ends/vhost/input_check.h"

namespace keel::vhost {
namespace {

// With the header and the status, a chain fits in QEMU's default queue size.
constexpr std::uint32_t kSegmentCountMax = 126;
constexpr std::uint32_t kSegmentBytesMax = 256 << 10;
static_assert(std::uint64_t{kSegmentCountMax} * kSegmentBytesMax <= kTransferBytesMax);
constexpr std::uint64_t kDiscardBytesMax = std::uint64_t{2} << 30;

// The source of the writes that fill a range with allocated zeros. It is never modified.
std::array<std::byte, kBlockBytes> zero_block;

template <typename T>
T read_object(const ScatterList& list, std::uint64_t offset_bytes) {
  T object;
  list.read(offset_bytes, std::as_writable_bytes(std::span{&object, 1}));
  return object;
}

}  // namespace

// Without VIRTIO_BLK_F_FLUSH, a guest knows that a completed write is durable, and sends no flush.
std::uint64_t get_block_features(const exports::Volume& volume) {
  return make_mask(VIRTIO_BLK_F_SIZE_MAX, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_BLK_SIZE,
                   VIRTIO_BLK_F_TOPOLOGY, VIRTIO_BLK_F_MQ) |
         (volume.is_read_only() ? make_mask(VIRTIO_BLK_F_RO)
                                : make_mask(VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES));
}

virtio_blk_config get_block_config(const exports::Volume& volume) {
  constexpr std::uint32_t kBlockSectorCount = kBlockBytes / kSectorBytes;
  return {.capacity = volume.get_size_bytes() / kSectorBytes,
          .size_max = kSegmentBytesMax,
          .seg_max = kSegmentCountMax,
          .blk_size = kSectorBytes,
          .physical_block_exp = std::countr_zero(kBlockSectorCount),
          .min_io_size = kBlockSectorCount,
          .num_queues = kQueueCountMax,
          .max_discard_sectors = kDiscardBytesMax / kSectorBytes,
          .max_discard_seg = 1,
          .discard_sector_alignment = kBlockSectorCount,
          .max_write_zeroes_sectors = kTransferBytesMax / kSectorBytes,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

DescriptorChain BlockRequest::read_chain(const GuestMemory& memory, Bytes descriptor_table,
                                         std::uint16_t head) {
  DescriptorChain chain(memory, descriptor_table, head);
  check_input(chain.readable.get_size_bytes() >= sizeof(virtio_blk_outhdr) &&
                  chain.writable.get_size_bytes() > 0,
              "a request has {} readable and {} writable bytes; expected a header and a status",
              chain.readable.get_size_bytes(), chain.writable.get_size_bytes());
  return chain;
}

std::optional<StatusCode> BlockRequest::prepare(const exports::Volume& volume,
                                                std::string_view serial_number) {
  const auto header = read_object<virtio_blk_outhdr>(chain_.readable, 0);
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return set_range(header.sector, get_status_offset(), volume);
    case VIRTIO_BLK_T_OUT:
      operation = Operation::kWrite;
      return set_range(header.sector, chain_.readable.get_size_bytes() - sizeof(header), volume);
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return prepare_zeroing(header.type == VIRTIO_BLK_T_DISCARD, volume);
    case VIRTIO_BLK_T_FLUSH:
      return volume.is_fenced() ? StatusCode::kFenced : StatusCode::kOk;
    case VIRTIO_BLK_T_GET_ID: {
      std::array<char, VIRTIO_BLK_ID_BYTES> text{};
      serial_number.copy(text.data(), text.size());
      output_bytes_ = std::min(text.size(), get_status_offset());
      chain_.writable.write(0, get_object_bytes(text).first(output_bytes_));
      return StatusCode::kOk;
    }
    default:
      is_supported_ = false;
      return StatusCode::kInvalidArgument;
  }
}

std::optional<StatusCode> BlockRequest::prepare_zeroing(bool is_discard,
                                                        const exports::Volume& volume) {
  using Range = virtio_blk_discard_write_zeroes;
  if (chain_.readable.get_size_bytes() != sizeof(virtio_blk_outhdr) + sizeof(Range))
    return StatusCode::kInvalidArgument;
  const auto range = read_object<Range>(chain_.readable, sizeof(virtio_blk_outhdr));
  is_supported_ =
      range.flags == 0 || (range.flags == VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP && !is_discard);
  if (!is_supported_) return StatusCode::kInvalidArgument;
  is_zero_fill_ = !is_discard && range.flags == 0;
  operation = is_zero_fill_ ? Operation::kWrite : Operation::kTrim;
  return set_range(range.sector, range.num_sectors * kSectorBytes, volume);
}

std::optional<StatusCode> BlockRequest::set_range(std::uint64_t sector, std::uint64_t size_bytes,
                                                  const exports::Volume& volume) {
  const std::uint64_t end_bytes = volume.is_size_current() ? volume.get_size_bytes() : UINT64_MAX;
  if (size_bytes % kSectorBytes != 0 ||
      (operation != Operation::kTrim && size_bytes > kTransferBytesMax) ||
      !is_within(sector, size_bytes / kSectorBytes, end_bytes / kSectorBytes) ||
      (operation != Operation::kRead && volume.is_read_only())) {
    return StatusCode::kInvalidArgument;
  }
  if (size_bytes == 0) return StatusCode::kOk;
  offset_bytes = sector * kSectorBytes;
  length_bytes = size_bytes;
  data = get_data(0).data();
  if (operation == Operation::kRead) output_bytes_ = size_bytes;
  return std::nullopt;
}

void BlockRequest::split_write(std::uint64_t size_bytes) {
  part_bytes_max_ = size_bytes;
  remaining_bytes_ = std::exchange(length_bytes, 0);
  try_advance_part();
}

bool BlockRequest::try_advance_part() {
  if (remaining_bytes_ == 0) return false;
  completed_bytes_ += length_bytes;
  offset_bytes += length_bytes;
  length_bytes =
      std::min<std::uint64_t>(remaining_bytes_, part_bytes_max_ - offset_bytes % kBlockBytes);
  remaining_bytes_ -= length_bytes;
  data = get_data(0).data();
  return true;
}

MutableBytes BlockRequest::get_data(std::uint64_t data_offset_bytes) const {
  if (operation == Operation::kRead) return chain_.writable.get_bytes(data_offset_bytes);
  if (is_zero_fill_) return zero_block;
  return chain_.readable.get_bytes(sizeof(virtio_blk_outhdr) + completed_bytes_ +
                                   data_offset_bytes);
}

std::uint32_t BlockRequest::write_status(const GuestMemory& memory, StatusCode code) const {
  const std::uint8_t failure = is_supported_ ? VIRTIO_BLK_S_IOERR : VIRTIO_BLK_S_UNSUPP;
  const std::uint8_t status = code == StatusCode::kOk ? VIRTIO_BLK_S_OK : failure;
  chain_.writable.write(get_status_offset(), get_object_bytes(status));
  chain_.writable.mark_dirty(memory, 0, output_bytes_);
  chain_.writable.mark_dirty(memory, get_status_offset(), sizeof(status));
  return output_bytes_ + sizeof(status);
}

}  // namespace keel::vhost
