#include "simulation/world/stored_root.h"

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"

namespace keel::simulation {
namespace {

using store::BlockPointer;
using store::Decoder;
using Page = std::array<std::byte, kBlockBytes>;

Page read_page(const DiskImage& image, BlockPointer pointer) {
  Page page;
  if (pointer.address >= image.get_size_bytes() / kBlockBytes ||
      !image.read_block(pointer.address, page) || compute_checksum(page) != pointer.checksum) {
    throw store::make_damage("the page at address={} is corrupt", pointer.address);
  }
  return page;
}

std::vector<std::byte> read_chain(const DiskImage& image, BlockPointer pointer) {
  std::vector<std::byte> bytes;
  while (pointer.address != 0) {
    const Page page = read_page(image, pointer);
    Decoder decoder{page};
    const auto header = decoder.read<store::ChainHeader>();
    store::append_bytes(bytes, decoder.read_bytes(header.payload_bytes));
    pointer = header.next;
  }
  return bytes;
}

std::vector<std::vector<BlockPointer>> read_runs(const DiskImage& image, Decoder& decoder,
                                                 std::uint64_t run_count) {
  std::vector<std::vector<BlockPointer>> runs;
  for (const BlockPointer& head : decoder.read_array<BlockPointer>(run_count)) {
    const std::vector<std::byte> index = read_chain(image, head);
    runs.push_back(Decoder{index}.read_array<BlockPointer>(index.size() / sizeof(BlockPointer)));
  }
  return runs;
}

}  // namespace

StoredRoot read_stored_root(const DiskImage& image) {
  Page page;
  if (!image.read_block(0, page)) throw store::make_damage("the superblock is unreadable");
  StoredRoot root;
  root.superblock = Decoder{page}.read<store::Superblock>();
  const std::vector<std::byte> bytes = read_chain(image, root.superblock.root);
  Decoder decoder{bytes};
  root.header = decoder.read<store::RootHeader>();
  root.plane_pages = decoder.read_array<store::StoredPlanePage>(root.header.plane_page_count);
  root.buckets = decoder.read_array<BlockPointer>(root.header.bucket_count);
  root.garbage = decoder.read_array<store::Subtree>(root.header.garbage_count);
  const auto journals = decoder.read<store::JournalHeader>();
  root.may_have_leak = journals.may_have_leak != 0;
  root.plane_runs = read_runs(image, decoder, journals.plane_run_count);
  root.backlog_runs = read_runs(image, decoder, journals.backlog_run_count);
  while (root.backlogs.size() < journals.backlog_count) {
    const auto& backlog = root.backlogs.emplace_back(decoder.read<store::StoredBacklog>());
    if (backlog.is_deleted != 0) decoder.read<store::StoredLayer>();
    decoder.read_array<store::StoredUpdate>(backlog.update_count);
  }
  return root;
}

store::Bitmap read_plane(const DiskImage& image, const StoredRoot& root,
                         const store::StoredPlanePage& page) {
  store::Bitmap bits{};
  if (page.pointer.address != 0)
    bits = Decoder{read_page(image, page.pointer)}.read<store::Bitmap>();
  for (const auto& run : std::span{root.plane_runs}.subspan(page.saved_run_count)) {
    for (const BlockPointer& pointer : run) {
      const auto inversions = Decoder{read_page(image, pointer)}.read<store::InversionPage>();
      for (const store::Address address : std::span{inversions.addresses}.first(inversions.count)) {
        if (address / store::kRegionBlockCount * store::kPlaneCount + inversions.plane ==
            page.index)
          store::invert_bit(bits, address);
      }
    }
  }
  return bits;
}

}  // namespace keel::simulation
