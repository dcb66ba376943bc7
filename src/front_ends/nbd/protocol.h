#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <type_traits>

#include "common/base/bytes.h"

// The messages of https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md, with the
// extended headers of that repository's branch extension-ext-header.

namespace keel::nbd {

using BigEndian16 = boost::endian::big_uint16_t;
using BigEndian32 = boost::endian::big_uint32_t;
using BigEndian64 = boost::endian::big_uint64_t;

// Removes a T from the front of `bytes`. Returns nothing, and removes nothing, if it is incomplete.
template <Packed T>
std::optional<T> take_object(Bytes& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  std::optional<T> object{std::in_place};
  std::memcpy(static_cast<void*>(&*object), bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return object;
}

inline constexpr std::size_t kStringBytesMax = 4096;

// Handshake phase.

inline constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;

inline constexpr std::uint16_t kHandshakeFixedNewstyle = 1U << 0;
inline constexpr std::uint16_t kHandshakeNoZeroes = 1U << 1;
// Follows the reply to Option::kExportName unless the client set kHandshakeNoZeroes.
inline constexpr std::size_t kExportPaddingBytes = 124;

enum class Option : std::uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
  kExtendedHeaders = 11,
  // Not in the NBD specification. The agent's gateway sends it to mark a TCP client's connection.
  kRelayed = 0x4b45454c,
};

enum class OptionReply : std::uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = (1U << 31) + 1,
  kErrorInvalid = (1U << 31) + 3,
  kErrorUnknown = (1U << 31) + 6,
  kErrorTooBig = (1U << 31) + 9,
  kErrorExtendedHeaders = (1U << 31) + 10,
};

inline constexpr std::uint16_t kInfoExport = 0;
inline constexpr std::uint16_t kInfoName = 1;
inline constexpr std::uint16_t kInfoBlockSize = 3;

inline constexpr std::uint16_t kExportHasFlags = 1U << 0;
inline constexpr std::uint16_t kExportReadOnly = 1U << 1;
inline constexpr std::uint16_t kExportSendFlush = 1U << 2;
inline constexpr std::uint16_t kExportSendFua = 1U << 3;
inline constexpr std::uint16_t kExportSendTrim = 1U << 5;
inline constexpr std::uint16_t kExportSendWriteZeroes = 1U << 6;
inline constexpr std::uint16_t kExportSendDontFragment = 1U << 7;
inline constexpr std::uint16_t kExportCanMultiConn = 1U << 8;
inline constexpr std::uint16_t kExportSendCache = 1U << 10;
inline constexpr std::uint16_t kExportSendFastZero = 1U << 11;

inline constexpr std::string_view kAllocationContextName = "base:allocation";
// QEMU's namespace, which backup tools already understand.
inline constexpr std::string_view kDirtyBitmapContextPrefix = "qemu:dirty-bitmap:";
// The server chooses the identifiers. Each is the Request::base_snapshot_id that yields the
// context.
inline constexpr std::uint32_t kAllocationContextId = 0;
inline constexpr std::size_t kSelectedContextCountMax = 8;

struct Greeting {
  BigEndian64 magic = kGreetingMagic;
  BigEndian64 option_magic = kOptionMagic;
  BigEndian16 flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
};

struct OptionHeader {
  BigEndian64 magic = kOptionMagic;
  BigEndian32 option = 0;
  BigEndian32 length_bytes = 0;
};

struct OptionReplyHeader {
  BigEndian64 magic = kOptionReplyMagic;
  BigEndian32 option = 0;
  BigEndian32 type = 0;
  BigEndian32 length_bytes = 0;
};

struct ExportDescription {
  BigEndian64 size_bytes = 0;
  BigEndian16 flags = 0;
};

struct BlockSizes {
  BigEndian32 minimum_bytes = 0;
  BigEndian32 preferred_bytes = 0;
  BigEndian32 maximum_bytes = 0;
};

// Transmission phase.

inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kExtendedRequestMagic = 0x21e41c71;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;
inline constexpr std::uint32_t kExtendedReplyMagic = 0x6e8a278c;

enum class CommandType : std::uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kCache = 5,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr std::uint16_t kCommandFua = 1U << 0;
inline constexpr std::uint16_t kCommandNoHole = 1U << 1;
inline constexpr std::uint16_t kCommandDontFragment = 1U << 2;
inline constexpr std::uint16_t kCommandRequestOne = 1U << 3;
inline constexpr std::uint16_t kCommandFastZero = 1U << 4;
inline constexpr std::uint16_t kCommandPayloadLength = 1U << 5;

enum class ErrorValue : std::uint32_t {
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kNotSupported = 95,
  kShutdown = 108,
};

inline constexpr std::uint16_t kChunkDone = 1U << 0;
inline constexpr std::uint16_t kChunkNone = 0;
inline constexpr std::uint16_t kChunkOffsetData = 1;
inline constexpr std::uint16_t kChunkBlockStatus = 5;
inline constexpr std::uint16_t kChunkExtendedBlockStatus = 6;
inline constexpr std::uint16_t kChunkError = (1U << 15) + 1;

inline constexpr std::uint32_t kStateHole = 1U << 0;
inline constexpr std::uint32_t kStateZero = 1U << 1;
inline constexpr std::uint32_t kStateDirty = 1U << 0;  // In a dirty bitmap.

template <std::uint32_t kMagic, typename Length>
struct BasicRequestHeader {
  BigEndian32 magic = kMagic;
  BigEndian16 flags = 0;
  BigEndian16 type = 0;
  BigEndian64 cookie = 0;
  BigEndian64 offset_bytes = 0;
  Length length_bytes = 0;

  CommandType get_type() const { return CommandType{type.value()}; }
};
using RequestHeader = BasicRequestHeader<kRequestMagic, BigEndian32>;
using ExtendedRequestHeader = BasicRequestHeader<kExtendedRequestMagic, BigEndian64>;

struct SimpleReply {
  BigEndian32 magic = kSimpleReplyMagic;
  BigEndian32 error = 0;
  BigEndian64 cookie = 0;
};

struct ChunkHeader {
  BigEndian32 magic = kStructuredReplyMagic;
  BigEndian16 flags = kChunkDone;
  BigEndian16 type = 0;
  BigEndian64 cookie = 0;
  BigEndian32 length_bytes = 0;
};

struct ExtendedChunkHeader {
  BigEndian32 magic = kExtendedReplyMagic;
  BigEndian16 flags = kChunkDone;
  BigEndian16 type = 0;
  BigEndian64 cookie = 0;
  BigEndian64 offset_bytes = 0;  // Of the request.
  BigEndian64 length_bytes = 0;
};

struct ErrorChunkPrefix {
  BigEndian32 error = 0;
  BigEndian16 message_bytes = 0;
};

struct BlockDescriptor {
  BigEndian32 length_bytes = 0;
  BigEndian32 state = 0;
};

struct ExtendedBlockDescriptor {
  BigEndian64 length_bytes = 0;
  BigEndian64 state = 0;
};

static_assert(sizeof(Greeting) == 18 && sizeof(OptionHeader) == 16);
static_assert(sizeof(OptionReplyHeader) == 20 && sizeof(ExportDescription) == 10);
static_assert(sizeof(RequestHeader) == 28 && sizeof(SimpleReply) == 16);
static_assert(sizeof(ChunkHeader) == 20 && sizeof(ErrorChunkPrefix) == 6);
static_assert(sizeof(ExtendedRequestHeader) == 32 && sizeof(ExtendedChunkHeader) == 32);

// What the handshake has established.
struct Extensions {
  bool is_read_only = false;
  bool has_structured_replies = false;
  // They imply structured replies. Without them, QEMU zeroes at most 32 MiB in one request.
  bool has_extended_headers = false;
  boost::container::static_vector<std::uint32_t, kSelectedContextCountMax> context_ids;
};

}  // namespace keel::nbd
