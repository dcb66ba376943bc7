#pragma once

// The legacy helpers of the ring's header are not valid C++.
#define VIRTIO_RING_NO_LEGACY
#include <linux/vhost_types.h>
#include <linux/virtio_blk.h>
#include <linux/virtio_ring.h>

#include <cstddef>
#include <cstdint>

// The parts of QEMU's vhost-user protocol that a block device needs. The kernel's headers define
// the rings, the block requests, and the payloads that vhost-user shares with the kernel's vhost.

namespace keel::vhost {

enum class MessageType : std::uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogEvent = 7,
  kSetQueueSize = 8,
  kSetQueueAddresses = 9,
  kSetQueueBase = 10,
  kGetQueueBase = 11,  // Also stops the queue.
  kSetQueueKick = 12,  // Also starts the queue.
  kSetQueueCall = 13,
  kSetQueueError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetQueueEnabled = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kGetInflightFile = 31,
  kSetInflightFile = 32,
};

// The back-end channel numbers its messages separately.
inline constexpr MessageType kConfigChangeMessage{2};

inline constexpr std::uint32_t kVersionMask = 3;
inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::uint32_t kFlagReply = 1 << 2;
inline constexpr std::uint32_t kFlagNeedsReply = 1 << 3;

template <typename... Indexes>
constexpr std::uint64_t make_mask(Indexes... bit_indexes) {
  return ((std::uint64_t{1} << bit_indexes) | ...);
}

// The bit index of a virtio feature.
inline constexpr unsigned kFeatureProtocolFeatures = 30;

// The bit indexes of protocol features.
inline constexpr unsigned kProtocolMultipleQueues = 0;
inline constexpr unsigned kProtocolLogFile = 1;
inline constexpr unsigned kProtocolReplyAck = 3;
inline constexpr unsigned kProtocolBackEndChannel = 5;
inline constexpr unsigned kProtocolConfig = 9;
inline constexpr unsigned kProtocolInflightFile = 12;

inline constexpr std::size_t kRegionCountMax = 8;
inline constexpr std::uint64_t kSectorBytes = 512;

// Keel's limits.
inline constexpr std::size_t kQueueCountMax = 256;
inline constexpr std::size_t kQueueSizeMax = 1024;

struct MessageHeader {
  MessageType type{};
  std::uint32_t flags = 0;
  std::uint32_t payload_bytes = 0;
};

// The payload of kSetMemoryTable is this header and one RegionDescription for each descriptor.
struct MemoryTableHeader {
  std::uint32_t region_count = 0;
  std::uint32_t padding = 0;
};

struct RegionDescription {
  std::uint64_t guest_address = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t front_end_address = 0;
  std::uint64_t file_offset_bytes = 0;
};

struct FileRange {
  std::uint64_t size_bytes = 0;
  std::uint64_t offset_bytes = 0;
};

struct InflightDescription {
  FileRange range;
  std::uint16_t queue_count = 0;
  std::uint16_t queue_size = 0;
  std::uint32_t padding = 0;
};

// The payload of kGetConfig, and of its reply, is this header and size_bytes of virtio_blk_config.
struct ConfigHeader {
  std::uint32_t offset_bytes = 0;
  std::uint32_t size_bytes = 0;
  std::uint32_t flags = 0;
};

static_assert(sizeof(MessageHeader) == 12 && sizeof(RegionDescription) == 32 &&
              sizeof(InflightDescription) == 24 && sizeof(vhost_vring_addr) == 40);

}  // namespace keel::vhost
