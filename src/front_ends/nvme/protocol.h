#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <string>

#include "common/base/bytes.h"

// The messages of the NVM Express Base, NVM Command Set and TCP Transport specifications. Comments
// give the specifications' mnemonics.

namespace keel::nvme {

// The limits of an export. See journal/nvme.md.
inline constexpr std::uint32_t kSectorBytes = 512;
inline constexpr std::uint32_t kDataBytesMax = 256 << 10;  // Of one command.
inline constexpr std::uint32_t kAdminDataBytesMax = 8 << 10;
inline constexpr std::uint16_t kIoQueueCountMax = 8;
inline constexpr std::uint16_t kQueueDepthMax = 128;
inline constexpr std::uint32_t kNamespaceId = 1;

// `bytes` has at least the size of a T.
template <Packed T>
T load_object(Bytes bytes) {
  T object;
  std::memcpy(static_cast<void*>(&object), bytes.first(sizeof(T)).data(), sizeof(T));
  return object;
}

// Commands.

enum class AdminOpcode : std::uint8_t {
  kGetLogPage = 0x02,
  kIdentify = 0x06,
  kAbort = 0x08,
  kSetFeatures = 0x09,
  kGetFeatures = 0x0a,
  kAsyncEventRequest = 0x0c,
  kKeepAlive = 0x18,
  kFabrics = 0x7f,
};

enum class FabricsType : std::uint8_t { kPropertySet = 0x00, kConnect = 0x01, kPropertyGet = 0x04 };

enum class IoOpcode : std::uint8_t {
  kFlush = 0x00,
  kWrite = 0x01,
  kRead = 0x02,
  kWriteZeroes = 0x08,
  kDatasetManagement = 0x09,
};

enum class Property : std::uint32_t {
  kCapabilities = 0x00,
  kVersion = 0x08,
  kConfiguration = 0x14,
  kStatus = 0x1c,
};

enum class IdentifyType : std::uint8_t {  // CNS.
  kNamespace = 0x00,
  kController = 0x01,
  kActiveNamespaces = 0x02,
  kNamespaceDescriptors = 0x03,
  kCommandSetController = 0x06,
};

enum class Feature : std::uint8_t {
  kArbitration = 0x01,
  kPowerManagement = 0x02,
  kTemperatureThreshold = 0x04,
  kErrorRecovery = 0x05,
  kQueueCount = 0x07,
  kWriteAtomicity = 0x0a,
  kAsyncEvents = 0x0b,
  kKeepAliveTimer = 0x0f,
};

enum class LogPage : std::uint8_t {
  kError = 1,
  kHealth = 2,
  kFirmware = 3,
  kChangedNamespaces = 4
};

// SCT and SC.
enum class CommandStatus : std::uint16_t {
  kSuccess = 0x000,
  kInvalidOpcode = 0x001,
  kInvalidField = 0x002,
  kInternalError = 0x006,
  kInvalidNamespace = 0x00b,
  kSequenceError = 0x00c,
  kInvalidDataLength = 0x00f,
  kInvalidDescriptorType = 0x011,
  kOperationDenied = 0x015,
  kWriteProtected = 0x020,
  kOutOfRange = 0x080,
  kCapacityExceeded = 0x081,
  kAsyncEventLimit = 0x105,
  kInvalidLogPage = 0x109,
  kIncompatibleFormat = 0x180,
  kControllerBusy = 0x181,
  kInvalidConnectParameter = 0x182,
  kUnrecoveredRead = 0x281,
  kHostPathError = 0x370,  // An initiator's own, after its connection has ended.
};

inline constexpr std::uint32_t kAllNamespaces = 0xffffffff;
inline constexpr std::uint8_t kUsesDescriptors = 0x40;  // PSDT, in Submission::flags.
inline constexpr std::uint8_t kFusedOperation = 0x03;   // FUSE, likewise.
inline constexpr std::uint32_t kDeallocate = 1U << 2;   // AD, in dword11 of kDatasetManagement.
inline constexpr std::uint32_t kEnable = 1;             // CC.EN and CSTS.RDY.
inline constexpr std::uint32_t kShutdown = 3U << 14;    // CC.SHN.
inline constexpr std::uint32_t kNamespaceNotices = 1U << 8;  // In OAES and Feature::kAsyncEvents.
// The result of an event: a notice that namespace attributes have changed, and its log page.
inline constexpr std::uint32_t kNamespaceChangeEvent = 0x040002;

enum class DescriptorType : std::uint8_t { kInCapsule = 0x01, kTransport = 0x5a };

// An SGL descriptor.
struct DataDescriptor {
  std::uint64_t offset_bytes = 0;
  std::uint32_t length_bytes = 0;
  std::array<std::uint8_t, 3> reserved{};
  DescriptorType type = DescriptorType::kTransport;
};

// A submission queue entry.
struct Submission {
  bool is_fabrics() const { return AdminOpcode{opcode} == AdminOpcode::kFabrics; }
  FabricsType get_fabrics_type() const { return static_cast<FabricsType>(namespace_id); }
  // Whether the host sends the command's data.
  bool has_host_data() const { return ((is_fabrics() ? namespace_id : opcode) & 3) == 1; }

  // For a read, a write and kWriteZeroes.
  std::uint64_t get_first_sector() const { return dword10 | std::uint64_t{dword11} << 32; }
  std::uint32_t get_sector_count() const { return (dword12 & 0xffff) + 1; }

  std::uint8_t opcode = 0;
  std::uint8_t flags = kUsesDescriptors;
  std::uint16_t command_id = 0;
  std::uint32_t namespace_id = 0;
  std::array<std::uint64_t, 2> reserved{};
  DataDescriptor data;
  std::uint32_t dword10 = 0, dword11 = 0, dword12 = 0, dword13 = 0, dword14 = 0, dword15 = 0;
};
static_assert(sizeof(Submission) == 64);

// A completion queue entry.
struct Completion {
  static constexpr std::uint16_t kDoNotRetry = 0x8000;

  // Only a busy controller's status allows a retry.
  static constexpr std::uint16_t encode_status(CommandStatus status) {
    const bool is_final =
        status != CommandStatus::kSuccess && status != CommandStatus::kControllerBusy;
    return static_cast<std::uint16_t>(status) << 1 | (is_final ? kDoNotRetry : 0);
  }
  CommandStatus get_status() const { return static_cast<CommandStatus>(status >> 1 & 0x7ff); }

  std::uint64_t result = 0;
  std::uint16_t queue_head = 0;
  std::uint16_t queue_id = 0;
  std::uint16_t command_id = 0;
  std::uint16_t status = 0;
};

// An element of the data of kDatasetManagement.
struct SectorRange {
  std::uint32_t attributes = 0;
  std::uint32_t sector_count = 0;
  std::uint64_t first_sector = 0;
};

inline constexpr std::uint16_t kAnyControllerId = 0xffff;
inline constexpr std::uint32_t kDisableFlowControl = 1U << 18;  // CATTR, in dword11 of kConnect.
// In the result of kInvalidConnectParameter: the offset is in the data, not in the Submission.
inline constexpr std::uint32_t kInvalidConnectData = 1U << 16;

struct ConnectData {
  using Nqn = std::array<char, 256>;

  static std::string decode_nqn(const Nqn& nqn) { return {nqn.begin(), std::ranges::find(nqn, 0)}; }

  std::array<std::uint8_t, 16> host_id{};
  std::uint16_t controller_id = kAnyControllerId;
  std::array<std::uint8_t, 238> reserved{};
  Nqn subsystem_nqn{};
  Nqn host_nqn{};
  std::array<std::uint8_t, 256> padding{};
};
static_assert(sizeof(ConnectData) == 1024);

// PDUs.

enum class PduType : std::uint8_t {
  kInitializeRequest = 0x00,
  kInitializeResponse = 0x01,
  kHostTermination = 0x02,
  kControllerTermination = 0x03,
  kCommand = 0x04,
  kResponse = 0x05,
  kHostData = 0x06,
  kControllerData = 0x07,
  kReadyToTransfer = 0x09,
};

inline constexpr std::uint8_t kHasHeaderDigest = 1U << 0;
inline constexpr std::uint8_t kHasDataDigest = 1U << 1;
inline constexpr std::uint8_t kLastData = 1U << 2;
inline constexpr std::uint8_t kImpliesSuccess = 1U << 3;  // No kResponse follows.

struct CommonHeader {
  PduType type{};
  std::uint8_t flags = 0;
  std::uint8_t header_bytes = 0;
  std::uint8_t data_offset_bytes = 0;
  std::uint32_t length_bytes = 0;
};

// Each of the following comes after the CommonHeader, as do a Submission and a Completion.

struct Initialization {
  std::uint16_t format_version = 0;
  std::uint8_t data_alignment = 0;  // HPDA or CPDA: in units of 4 bytes, less one.
  std::uint8_t digests = 0;         // kHasHeaderDigest and kHasDataDigest.
  std::uint32_t limit = 0;          // MAXR2T or MAXH2CDATA.
  std::array<std::uint8_t, 112> reserved{};
};

// For kHostData, kControllerData and kReadyToTransfer.
struct DataHeader {
  std::uint16_t command_id = 0;
  std::uint16_t transfer_tag = 0;
  std::uint32_t offset_bytes = 0;
  std::uint32_t length_bytes = 0;
  std::uint32_t reserved = 0;
};

enum class FatalError : std::uint16_t {  // FES.
  kInvalidHeader = 1,
  kSequenceError = 2,
  kDigestError = 3,
  kDataOutOfRange = 4,
  kDataLimitExceeded = 5,
  kUnsupportedParameter = 6,
};

struct Termination {
  FatalError error{};
  std::array<std::uint8_t, 14> reserved{};
};

}  // namespace keel::nvme
