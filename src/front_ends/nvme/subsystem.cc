#include "front_ends/nvme/subsystem.h"

#include <fmt/core.h>

#include <bit>

#include "common/base/geometry.h"
#include "front_ends/nvme/address.h"

namespace keel::nvme {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kCapsuleUnitBytes = 16;
constexpr std::uint32_t kZeroingBytesMax = (1U << 16) * kSectorBytes;

// An Identify data structure. The specifications define its fields by their offsets.
struct Page {
  template <Packed T>
  void set_field(std::size_t offset_bytes, const std::type_identity_t<T>& value) {
    std::memcpy(&bytes[offset_bytes], &value, sizeof(value));
  }
  void set_text(std::size_t offset_bytes, std::string_view text) {
    std::memcpy(&bytes[offset_bytes], text.data(), text.size());
  }

  std::vector<std::byte> bytes{kPageBytes};
};

void describe_controller(const Subsystem& subsystem, std::uint16_t controller_id, Page& page) {
  page.set_text(4, fmt::format("{:20.20}{:40}{:8}", subsystem.serial_number, kModelName, "1"));
  // CMIC. With several controllers, Linux holds requests through any number of reconnections.
  page.set_field<std::uint8_t>(76, 0x02);
  page.set_field<std::uint8_t>(77, std::countr_zero(kDataBytesMax / kPageBytes));  // MDTS.
  page.set_field<std::uint16_t>(78, controller_id);
  page.set_field<std::uint32_t>(80, kVersion);
  page.set_field<std::uint32_t>(92, kNamespaceNotices);          // OAES.
  page.set_field<std::uint32_t>(96, 1);                          // CTRATT: 128-bit host IDs.
  page.set_field<std::uint8_t>(111, 1);                          // CNTRLTYPE: I/O.
  page.set_field<std::uint8_t>(259, kEventRequestCountMax - 1);  // AERL.
  page.set_field<std::uint8_t>(260, 0x03);                       // FRMW: one read-only slot.
  page.set_field<std::uint8_t>(261, 0x04);                       // LPA: offsets.
  page.set_field<std::uint16_t>(320, 10);                        // KAS, in units of 100 ms.
  page.set_field<std::uint16_t>(512, 0x4466);                    // SQES and CQES.
  page.set_field<std::uint16_t>(514, kQueueDepthMax);            // MAXCMD.
  page.set_field<std::uint32_t>(516, kNamespaceId);              // NN.
  page.set_field<std::uint16_t>(520, 0x0c);      // ONCS: Dataset Management and Write Zeroes.
  page.set_field<std::uint32_t>(536, 0x300001);  // SGLS: with offsets, and transport descriptors.
  page.set_text(768, subsystem.public_nqn);
  // IOCCSZ. Every write fits in its capsule.
  page.set_field<std::uint32_t>(1792, (sizeof(Submission) + kDataBytesMax) / kCapsuleUnitBytes);
  page.set_field<std::uint32_t>(1796, sizeof(Completion) / kCapsuleUnitBytes);  // IORCSZ.
  page.set_field<std::uint8_t>(1803, 1);                                        // MSDBD.
}

void describe_namespace(const Subsystem& subsystem, Page& page) {
  for (const std::size_t offset_bytes : {0, 8, 16})  // NSZE, NCAP and NUSE.
    page.set_field<std::uint64_t>(offset_bytes, subsystem.size_bytes / kSectorBytes);
  page.set_field<std::uint8_t>(24, 0x12);  // NSFEAT: it has atomic and preferred sizes.
  page.set_field<std::uint8_t>(30, 0x01);  // NMIC: shared by the controllers.
  page.set_field<std::uint8_t>(33, 0x09);  // DLFEAT: deallocated sectors read as zeros.
  // NAWUN, NAWUPF, NABSN, NABSPF, NPWG, NPWA, NPDG, NPDA and NOWS.
  for (const std::size_t offset_bytes : {34, 36, 40, 44, 64, 66, 68, 70, 72})
    page.set_field<std::uint16_t>(offset_bytes, kBlockBytes / kSectorBytes - 1);
  page.set_field<std::uint8_t>(99, subsystem.is_read_only ? 1 : 0);   // NSATTR.
  page.set_field<std::uint8_t>(130, std::countr_zero(kSectorBytes));  // LBADS.
}

}  // namespace

std::optional<std::vector<std::byte>> Subsystem::identify(IdentifyType type,
                                                          std::uint32_t namespace_id,
                                                          std::uint16_t controller_id) const {
  Page page;
  switch (type) {
    case IdentifyType::kController:
      describe_controller(*this, controller_id, page);
      return page.bytes;
    case IdentifyType::kNamespace:
      describe_namespace(*this, page);
      return page.bytes;
    case IdentifyType::kActiveNamespaces:
      if (namespace_id < kNamespaceId) page.set_field<std::uint32_t>(0, kNamespaceId);
      return page.bytes;
    case IdentifyType::kNamespaceDescriptors:
      page.set_field<std::uint16_t>(0, 0x1003);  // A UUID of 16 bytes.
      page.set_field<std::array<std::uint8_t, 16>>(4, derive_uuid("keel " + serial_number));
      return page.bytes;
    case IdentifyType::kCommandSetController:
      page.set_field<std::uint8_t>(1, std::countr_zero(kZeroingBytesMax / kPageBytes));  // WZSL.
      return page.bytes;
  }
  return std::nullopt;
}

}  // namespace keel::nvme
