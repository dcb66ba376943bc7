#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>

#include "backup/bucket/object_store.h"
#include "backup/copy/block_volume.h"

namespace keel::backup {

class MemoryStore : public ObjectStore {
 public:
  void put_object(const std::string& key, Bytes contents, const std::stop_token&) override {
    before_request();
    const std::lock_guard lock(mutex_);
    objects[key].assign(contents.begin(), contents.end());
  }
  std::optional<Buffer> get_object(const std::string& key, const std::stop_token&) override {
    before_request();
    const std::lock_guard lock(mutex_);
    if (!objects.contains(key)) return std::nullopt;
    return objects.at(key);
  }
  void delete_object(const std::string& key, const std::stop_token&) override {
    before_request();
    const std::lock_guard lock(mutex_);
    objects.erase(key);
  }
  std::vector<std::string> list_keys(const std::string& prefix, const std::stop_token&) override {
    before_request();
    const std::lock_guard lock(mutex_);
    std::vector<std::string> keys;
    for (const auto& [key, contents] : objects)
      if (key.starts_with(prefix)) keys.push_back(key);
    return keys;
  }

  std::map<std::string, Buffer> objects;
  std::function<void()> before_request = [] {};  // It may throw, and make requests itself.

 private:
  std::mutex mutex_;
};

// A volume with one byte for each block, and the snapshot after which each was last changed.
struct MemoryVolume : BlockVolume {
  struct Block {
    std::byte value{};  // Zero while it is unallocated.
    std::uint32_t previous_snapshot_id = 0;
  };

  std::vector<VolumeExtent> list_extents(const Range& range, std::uint32_t base_id) override {
    constexpr std::size_t kExtentCountMax = 7;
    std::vector<VolumeExtent> extents;
    for (const Block& block : std::span{blocks}.subspan(range.offset_bytes, range.length_bytes)) {
      const bool is_changed = base_id != 0 && block.previous_snapshot_id >= base_id;
      const bool is_allocated = block.value != std::byte{} && (is_changed || base_id == 0);
      if (extents.empty() || extents.back().is_allocated != is_allocated ||
          extents.back().is_changed != is_changed) {
        if (extents.size() == kExtentCountMax) break;
        extents.push_back({0, is_allocated, is_changed});
      }
      ++extents.back().length_bytes;
    }
    return extents;
  }

  void read_pack(Pack& pack) override {
    auto data = pack.get_data().begin();
    for (const Range& range : pack.ranges.data_ranges)
      for (const Block& block : get_blocks(range)) *data++ = block.value;
  }

  std::future<void> start_write(Pack pack) override {
    for (const Range& range : pack.ranges.zero_ranges)
      std::ranges::fill(get_blocks(range), Block{});
    auto data = pack.get_data().begin();
    for (const Range& range : pack.ranges.data_ranges)
      for (Block& block : get_blocks(range)) block.value = *data++;
    std::promise<void> result;
    result.set_value();
    return result.get_future();
  }

  std::span<Block> get_blocks(const Range& range) {
    return std::span{blocks}.subspan(range.offset_bytes, range.length_bytes);
  }
  bool has_same_values(const MemoryVolume& other) const {
    return std::ranges::equal(blocks, other.blocks, {}, &Block::value, &Block::value);
  }

  std::vector<Block> blocks;
};

}  // namespace keel::backup
