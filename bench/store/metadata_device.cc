#include "metadata_device.h"

#include <boost/container/static_vector.hpp>
#include <chrono>
#include <cstring>

#include "common/base/checksum.h"

namespace keel::bench {
namespace {

using store::Address;
using store::LeafPage;
using store::MapEntry;

constexpr std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)> kDataBlock{kDataMagic};

}  // namespace

std::uint32_t get_data_checksum() { return compute_checksum(get_object_bytes(kDataBlock)); }

MetadataImage::MetadataImage(std::vector<AgedMember> members, std::uint64_t block_count)
    : block_count_(block_count),
      aged_store_(std::move(members), block_count, get_data_checksum()),
      is_written_(block_count) {
  aged_store_.write_metadata(StoreId{77}, {},
                             [this](Address address, Bytes block) { write_block(address, block); });
}

void MetadataImage::transfer(const io::DeviceRequest& request) {
  ++(request.is_write ? counters.write_request_count : counters.read_request_count);
  Address address = request.offset_bytes / kBlockBytes;
  if (request.is_write && address == 0) ++checkpoint_count;
  for (const MutableBytes segment : request.segments) {
    for (std::size_t offset = 0; offset < segment.size(); offset += kBlockBytes, ++address) {
      if (request.is_write) {
        ++counters.written_block_count;
        write_block(address, segment.subspan(offset, kBlockBytes));
      } else {
        read_block(address, segment.subspan(offset, kBlockBytes));
      }
    }
  }
}

void MetadataImage::read_block(Address address, MutableBytes block) const {
  auto& leaf = *reinterpret_cast<LeafPage*>(block.data());
  if (!is_written_[address] && aged_store_.is_leaf_address(address))
    return aged_store_.generate_leaf(address, leaf);
  const auto found = is_written_[address] ? pages_.find(address) : pages_.end();
  if (found == pages_.end() || found->second.size() == kBlockBytes) {
    const void* source = kDataBlock.data();
    std::memcpy(block.data(), found == pages_.end() ? source : found->second.data(), kBlockBytes);
    return;
  }
  std::string_view encoding = found->second;
  MapEntry prediction;
  for (unsigned index = 0; index < store::kLeafEntryCount; ++index) {
    prediction = aged_store_.predict_entry(prediction, index);
    if (!encoding.empty() && static_cast<std::uint8_t>(encoding.front()) == index) {
      std::memcpy(static_cast<void*>(&prediction), &encoding[1], sizeof(MapEntry));
      encoding.remove_prefix(1 + sizeof(MapEntry));
    }
    leaf.entries[index] = prediction;
  }
}

void MetadataImage::write_block(Address address, Bytes block) {
  const bool was_written = is_written_[address];
  is_written_[address] = true;
  if (std::memcmp(block.data(), &kDataMagic, sizeof(kDataMagic)) == 0) {
    if (was_written) pages_.erase(address);
    return;
  }
  const auto* const characters = reinterpret_cast<const char*>(block.data());
  boost::container::static_vector<char, kBlockBytes> encoding;
  MapEntry previous;
  for (unsigned index = 0; index < store::kLeafEntryCount; ++index) {
    const MapEntry prediction = aged_store_.predict_entry(previous, index);
    const char* const entry = characters + index * sizeof(MapEntry);
    std::memcpy(static_cast<void*>(&previous), entry, sizeof(MapEntry));
    if (previous == prediction) continue;
    if (encoding.size() > kBlockBytes / 2) {
      pages_[address].assign(characters, kBlockBytes);
      return;
    }
    encoding.push_back(static_cast<char>(index));
    encoding.insert(encoding.end(), entry, entry + sizeof(MapEntry));
  }
  std::string{encoding.data(), encoding.size()}.swap(pages_[address]);
}

bool MetadataDevice::poll(TimePoint /*now*/) {
  if (requests_.empty()) return false;
  const auto start_time = std::chrono::steady_clock::now();
  for (const io::DeviceRequest* const request : requests_) image_.transfer(*request);
  image_.cpu_time += std::chrono::steady_clock::now() - start_time;
  // A completion may submit a request.
  const std::size_t count = requests_.size();
  for (std::size_t index = 0; index < count; ++index) requests_[index]->on_completion(true);
  requests_.erase(requests_.begin(), requests_.begin() + static_cast<std::ptrdiff_t>(count));
  return true;
}

}  // namespace keel::bench
