#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "aged_store.h"
#include "common/io/device.h"

namespace keel::bench {

// The first 8 bytes of every data block. The others are zero.
inline constexpr std::uint64_t kDataMagic = 0x4154'4144'4154'4144;
std::uint32_t get_data_checksum();

struct DeviceCounters {
  std::uint64_t read_request_count = 0;
  std::uint64_t write_request_count = 0;
  std::uint64_t written_block_count = 0;
};

// The contents of a device that starts with an AgedStore, keeps metadata and discards data.
class MetadataImage {
 public:
  MetadataImage(std::vector<AgedMember> members, std::uint64_t block_count);

  std::uint64_t get_block_count() const { return block_count_; }
  void transfer(const io::DeviceRequest& request);

  DeviceCounters counters;
  std::uint64_t checkpoint_count = 0;  // The writes of the first superblock.
  Duration cpu_time{};                 // Spent in transfer().

 private:
  void read_block(store::Address address, MutableBytes block) const;
  void write_block(store::Address address, Bytes block);

  std::uint64_t block_count_;
  AgedStore aged_store_;
  // A whole block, or the index and the value of each entry that predict_entry does not predict.
  absl::flat_hash_map<store::Address, std::string> pages_;
  std::vector<bool> is_written_;  // By address.
};

// Completes each request in the next poll.
class MetadataDevice final : public io::Device {
 public:
  explicit MetadataDevice(MetadataImage& image) : image_(image) {}

  std::uint64_t get_size_bytes() const override { return image_.get_block_count() * kBlockBytes; }
  std::uint64_t get_size_limit_bytes() const override { return get_size_bytes(); }
  void request_size(std::uint64_t /*size_bytes*/) override {}
  void submit(io::DeviceRequest& request) override { requests_.push_back(&request); }
  TimePoint get_next_deadline() const override { return requests_.empty() ? kNever : kImmediately; }
  bool poll(TimePoint now) override;

 private:
  MetadataImage& image_;
  std::vector<io::DeviceRequest*> requests_;
};

}  // namespace keel::bench
