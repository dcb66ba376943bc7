#include "data_plane/media/flash_array.h"

#include <algorithm>
#include <cmath>

#include "common/base/assert.h"

namespace keel::media {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kRateTimeConstant = 100ms;

}  // namespace

// The second half of the ring is for the writes that wait for the buffer.
FlashArray::FlashArray(const FlashProfile& profile)
    : profile_(profile), programs_(std::size_t{2} * profile.buffer_page_count) {
  KEEL_ASSERT(profile.die_count > 0 && profile.die_count <= profile.buffer_page_count);
}

TimePoint FlashArray::book_write(std::uint64_t length_bytes, TimePoint now) {
  first_write_time_ = std::min(first_write_time_, now);
  accept_time_ = std::max(accept_time_, now);
  open_page_bytes_ += length_bytes;
  for (; open_page_bytes_ >= profile_.page_bytes; open_page_bytes_ -= profile_.page_bytes) {
    accept_time_ = std::max(accept_time_, get_program(profile_.buffer_page_count).end_time);
    book_program();
  }
  return accept_time_;
}

void FlashArray::book_program() {
  recent_bytes_per_second_ *= std::exp((rate_update_time_ - accept_time_) / kRateTimeConstant);
  recent_bytes_per_second_ += profile_.page_bytes / kRateTimeConstant.count();
  rate_update_time_ = accept_time_;

  const bool is_slowed = accept_time_ - first_write_time_ >= profile_.slowdown_delay;
  const double sustained_rate = profile_.sustained_bytes_per_second * (is_slowed ? 0.5 : 1);
  const double load = std::min(recent_bytes_per_second_ / sustained_rate, 1.0);
  // At the sustained rate, a program and its collection last until the die's next page.
  const Seconds page_interval{profile_.page_bytes / sustained_rate * profile_.die_count};
  const auto collection_time =
      std::chrono::round<Duration>((page_interval - profile_.program_time) * load * load);

  const TimePoint start_time = std::max(accept_time_, get_program(profile_.die_count).end_time);
  programs_[page_count_++ % programs_.size()] = {
      start_time, start_time + profile_.program_time + std::max(collection_time, Duration{})};
}

const FlashArray::Program& FlashArray::get_program(std::uint64_t age) const {
  return programs_[(page_count_ + programs_.size() - age) % programs_.size()];
}

TimePoint FlashArray::get_read_start_time(std::uint64_t offset_bytes, std::uint64_t length_bytes,
                                          TimePoint now) const {
  const std::uint32_t die_count = profile_.die_count;
  TimePoint start_time = now;
  for (std::uint64_t page = offset_bytes / profile_.page_bytes;
       page * profile_.page_bytes < offset_bytes + length_bytes; ++page) {
    std::uint64_t age = 1 + (page_count_ + die_count - 1 - page % die_count) % die_count;
    while (get_program(age).start_time > now && age + die_count <= programs_.size())
      age += die_count;
    start_time = std::max(start_time, get_program(age).end_time);
  }
  return start_time;
}

}  // namespace keel::media
