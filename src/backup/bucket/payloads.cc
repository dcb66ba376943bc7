#include "backup/bucket/payloads.h"

#include <algorithm>
#include <cstring>

#include "common/base/geometry.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

void require_valid(bool condition) {
  if (!condition) throw Error(StatusCode::kCorrupt, "an object of the backup is malformed");
}

class PayloadWriter {
 public:
  void write_value(const Packed auto& value) { write_bytes(get_object_bytes(value)); }

  template <Packed T>
  void write_array(const std::vector<T>& values) {
    write_value(std::uint64_t{values.size()});
    write_bytes(std::as_bytes(std::span{values}));
  }

  void write_index(const Index& index) {
    write_value(index.end_offset_bytes);
    write_value(std::uint64_t{index.segments.size()});
    for (const Segment& segment : index.segments) {
      write_value(segment.range);
      write_value(segment.allocated_bytes);
      write_array(segment.packs);
    }
  }

  Object make_object(std::size_t trailing_bytes = 0) const {
    Object object = Object::allocate_payload(bytes_.size() + trailing_bytes);
    std::ranges::copy(bytes_, object.get_payload().begin());
    return object;
  }

 private:
  void write_bytes(Bytes bytes) { std::ranges::copy(bytes, std::back_inserter(bytes_)); }

  Buffer bytes_;
};

class PayloadReader {
 public:
  explicit PayloadReader(Bytes payload) : rest_(payload) {}

  std::size_t get_remaining_bytes() const { return rest_.size(); }

  template <Packed T = std::uint64_t>
  T read_value() {
    require_valid(rest_.size() >= sizeof(T));
    T value;
    std::memcpy(&value, rest_.data(), sizeof(T));
    rest_ = rest_.subspan(sizeof(T));
    return value;
  }

  template <Packed T>
  std::vector<T> read_array() {
    std::vector<T> values;
    for (std::uint64_t count = read_value(); count > 0; --count) values.push_back(read_value<T>());
    return values;
  }

  Index read_index() {
    Index index{read_value()};
    std::uint64_t end_offset_bytes = 0;
    for (std::uint64_t count = read_value(); count > 0; --count) {
      Segment segment{read_value<Range>(), read_value(), read_array<PackReference>()};
      check_range(segment.range);
      require_valid(segment.range.offset_bytes >= end_offset_bytes);
      end_offset_bytes = segment.range.get_end();
      index.segments.push_back(std::move(segment));
    }
    require_valid(end_offset_bytes <= index.end_offset_bytes);
    return index;
  }

  static void check_range(const Range& range) {
    require_valid(range.length_bytes > 0 && range.offset_bytes <= kVolumeBytesMax &&
                  range.length_bytes <= kVolumeBytesMax - range.offset_bytes);
  }

 private:
  Bytes rest_;
};

std::uint64_t sum_lengths(const std::vector<Range>& ranges) {
  std::uint64_t sum = 0;
  for (const Range& range : ranges) sum += range.length_bytes;
  return sum;
}

}  // namespace

MutableBytes Pack::get_data() { return object.get_payload().last(sum_lengths(ranges.data_ranges)); }

std::uint64_t Segment::get_stored_bytes() const {
  std::uint64_t sum = 0;
  for (const PackReference& pack : packs) sum += pack.payload_bytes;
  return sum;
}

std::vector<PackReference> Index::list_packs() const {
  std::vector<PackReference> packs;
  for (const Segment& segment : segments)
    std::ranges::copy(segment.packs, std::back_inserter(packs));
  return packs;
}

Pack allocate_pack(PackRanges ranges) {
  PayloadWriter writer;
  writer.write_array(ranges.zero_ranges);
  writer.write_array(ranges.data_ranges);
  Object object = writer.make_object(sum_lengths(ranges.data_ranges));
  return {std::move(ranges), std::move(object)};
}

Pack decode_pack(Object object) {
  PayloadReader reader{object.get_payload()};
  PackRanges ranges{reader.read_array<Range>(), reader.read_array<Range>()};
  std::ranges::for_each(ranges.zero_ranges, PayloadReader::check_range);
  for (const Range& range : ranges.data_ranges) {
    PayloadReader::check_range(range);
    require_valid(range.length_bytes <= reader.get_remaining_bytes());
  }
  require_valid(sum_lengths(ranges.data_ranges) == reader.get_remaining_bytes());
  return {std::move(ranges), std::move(object)};
}

Object encode_index(const Index& index) {
  PayloadWriter writer;
  writer.write_index(index);
  return writer.make_object();
}

Index decode_index(Bytes payload) {
  PayloadReader reader{payload};
  Index index = reader.read_index();
  require_valid(reader.get_remaining_bytes() == 0);
  return index;
}

Object encode_checkpoint(const Checkpoint& checkpoint) {
  PayloadWriter writer;
  writer.write_index(checkpoint.finished_part);
  writer.write_value(checkpoint.base_snapshot_id);
  writer.write_index(checkpoint.base);
  return writer.make_object();
}

Checkpoint decode_checkpoint(Bytes payload) {
  PayloadReader reader{payload};
  Checkpoint checkpoint{reader.read_index(), reader.read_value(), reader.read_index()};
  require_valid(reader.get_remaining_bytes() == 0);
  return checkpoint;
}

}  // namespace keel::backup
