#pragma once

#include <boost/circular_buffer.hpp>

#include "common/io/device.h"

namespace keel::media {

// A FIFO queue that allocates only when it reaches a new peak length.
class RequestQueue {
 public:
  bool is_empty() const { return requests_.empty(); }
  std::size_t get_size() const { return requests_.size(); }
  const io::DeviceRequest& operator[](std::size_t index) const { return *requests_[index]; }

  void push(io::DeviceRequest& request) {
    if (requests_.full()) requests_.set_capacity(2 * requests_.capacity());
    requests_.push_back(&request);
  }

  io::DeviceRequest& pop() {
    io::DeviceRequest& request = *requests_.front();
    requests_.pop_front();
    return request;
  }

 private:
  static constexpr std::size_t kInitialCapacity = 1024;

  boost::circular_buffer<io::DeviceRequest*> requests_{kInitialCapacity};
};

inline std::uint64_t get_length_bytes(const io::DeviceRequest& request) {
  std::uint64_t length_bytes = 0;
  for (const MutableBytes segment : request.segments) length_bytes += segment.size();
  return length_bytes;
}

}  // namespace keel::media
