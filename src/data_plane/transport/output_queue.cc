#include "data_plane/transport/output_queue.h"

#include <utility>

#include "common/base/checksum.h"

namespace keel::transport {

std::uint32_t compute_frame_checksum(Bytes header_and_body) {
  return compute_checksum(header_and_body.subspan(sizeof(wire::FrameHeader::checksum)));
}

void OutputQueue::add_frame(const wire::FrameHeader& header, std::initializer_list<Bytes> body,
                            Segments data, std::uint64_t received_frame_count) {
  std::size_t data_bytes = 0;
  for (const Bytes segment : data) data_bytes += segment.size();
  append_header_and_body(header, body, data_bytes, received_frame_count);
  for (const Bytes segment : data) append_bytes(segment);
}

void OutputQueue::add_buffer_frame(const wire::FrameHeader& header,
                                   std::initializer_list<Bytes> body, const Buffer& data,
                                   std::uint64_t received_frame_count) {
  const Bytes blocks = data.get_bytes();
  append_header_and_body(header, body, blocks.size(), received_frame_count);
  if (blocks.empty() || fits_datagram_with(blocks.size())) return append_bytes(blocks);
  shared_data_.push_back({erased_bytes_ + bytes_.size(), blocks, data.share()});
  shared_bytes_ += blocks.size();
}

void OutputQueue::append_header_and_body(wire::FrameHeader header,
                                         std::initializer_list<Bytes> body, std::size_t data_bytes,
                                         std::uint64_t received_frame_count) {
  header.frame_index = frame_count_++;
  header.received_frame_count = received_frame_count;
  std::size_t body_bytes = 0;
  for (const Bytes segment : body) body_bytes += segment.size();
  header.set_body_bytes(body_bytes);
  header.data_block_count = data_bytes / kBlockBytes;

  const std::size_t frame_offset = bytes_.size();
  append_bytes(get_object_bytes(header));
  for (const Bytes segment : body) append_bytes(segment);
  const std::uint32_t checksum = compute_frame_checksum(Bytes{bytes_}.subspan(frame_offset));
  std::memcpy(&bytes_[frame_offset], &checksum, sizeof(checksum));
}

bool OutputQueue::record_acknowledgment(std::uint32_t frame_count) {
  const std::uint32_t increase =
      frame_count - static_cast<std::uint32_t>(acknowledged_frame_count_);
  if (increase > sent_frame_count_ - acknowledged_frame_count_) return false;
  const std::size_t byte_count = count_datagram_bytes(acknowledged_frame_count_ + increase);
  acknowledged_frame_count_ += increase;
  datagram_bytes_ -= byte_count;
  if (byte_count > 0) discard_bytes(byte_count);
  return true;
}

std::size_t OutputQueue::get_frame_bytes(std::size_t offset_bytes) const {
  wire::FrameHeader header;
  std::memcpy(&header, &bytes_[begin_ + offset_bytes], sizeof(header));
  return sizeof(header) + header.get_body_bytes() + header.get_data_bytes();
}

std::size_t OutputQueue::count_datagram_bytes(std::uint64_t frame_index) const {
  // Usually everything is acknowledged, and the frames, which have left the cache, need no look.
  if (frame_index >= sent_frame_count_) return datagram_bytes_;
  std::size_t byte_count = 0;
  for (std::uint64_t index = get_first_datagram_index(); index < frame_index; ++index)
    byte_count += get_frame_bytes(byte_count);
  return byte_count;
}

bool OutputQueue::fits_datagram_with(std::size_t added_bytes) const {
  return stream_bytes_ == 0 && shared_bytes_ == 0 &&
         frame_count_ - acknowledged_frame_count_ <= wire::kDatagramWindowFrameCount &&
         get_size_bytes() + added_bytes <= kWindowBytes &&
         sizeof(wire::DatagramHeader) + get_unsent_bytes() + added_bytes <= wire::kDatagramBytesMax;
}

OutputQueue::Datagram OutputQueue::take_datagram() {
  const Bytes frames = Bytes{bytes_}.last(get_unsent_bytes());
  datagram_bytes_ += frames.size();
  const std::uint64_t frame_index = std::exchange(sent_frame_count_, frame_count_);
  return {make_header(wire::DatagramKind::kFrames, frame_index), frames};
}

OutputQueue::Datagram OutputQueue::get_repeated_datagram(std::uint64_t frame_index) const {
  if (frame_index < get_first_datagram_index()) return {};
  const std::size_t offset_bytes = count_datagram_bytes(frame_index);
  std::size_t byte_count = 0;
  while (offset_bytes + byte_count < datagram_bytes_) {
    const std::size_t next_count = byte_count + get_frame_bytes(offset_bytes + byte_count);
    if (sizeof(wire::DatagramHeader) + next_count > wire::kDatagramBytesMax) break;
    byte_count = next_count;
  }
  return {make_header(wire::DatagramKind::kFrames, frame_index),
          Bytes{bytes_}.subspan(begin_ + offset_bytes, byte_count)};
}

wire::DatagramHeader OutputQueue::make_header(wire::DatagramKind kind,
                                              std::uint64_t frame_index) const {
  return {.kind = kind,
          .frame_index = frame_index,
          .sent_frame_count = sent_frame_count_,
          .stream_frame_count = stream_frame_count_};
}

std::size_t OutputQueue::commit_stream() {
  datagram_bytes_ = 0;
  stream_frame_count_ = sent_frame_count_ = frame_count_;
  return stream_bytes_ = get_size_bytes();
}

OutputQueue::StreamSegments OutputQueue::peek_stream(std::size_t byte_count) const {
  StreamSegments segments;
  const auto add_segment = [&](Bytes bytes, const Buffer* buffer) {
    bytes = bytes.first(std::min(bytes.size(), byte_count));
    byte_count -= bytes.size();
    if (!bytes.empty()) segments.push_back({bytes, buffer});
  };
  std::size_t begin = begin_;
  for (auto data = shared_data_.begin(); data != shared_data_.end() && byte_count > 0; ++data) {
    const std::size_t end = data->position - erased_bytes_;
    add_segment(Bytes{bytes_}.subspan(begin, end - begin), nullptr);
    add_segment(data->unsent, &data->buffer);
    begin = end;
  }
  add_segment(Bytes{bytes_}.subspan(begin), nullptr);
  return segments;
}

void OutputQueue::consume_stream(std::size_t byte_count) {
  stream_bytes_ -= byte_count;
  // In each iteration, `byte_count` counts from begin_ and excludes the data that has been removed.
  while (!shared_data_.empty()) {
    SharedData& data = shared_data_.front();
    const std::size_t preceding_bytes = data.position - erased_bytes_ - begin_;
    if (byte_count <= preceding_bytes) break;
    const std::size_t data_bytes = std::min(byte_count - preceding_bytes, data.unsent.size());
    byte_count -= data_bytes;
    shared_bytes_ -= data_bytes;
    data.unsent = data.unsent.subspan(data_bytes);
    if (data.unsent.empty()) shared_data_.pop_front();
  }
  discard_bytes(byte_count);
}

// Moving the rest down only after half has been discarded keeps the copying linear.
void OutputQueue::discard_bytes(std::size_t byte_count) {
  begin_ += byte_count;
  if (2 * begin_ < bytes_.size()) return;
  erased_bytes_ += begin_;
  bytes_.erase(bytes_.begin(), bytes_.begin() + std::exchange(begin_, 0));
}

}  // namespace keel::transport
