#pragma once

#include <cstdint>
#include <vector>

#include "common/base/time.h"

namespace keel::media {

// journal/flash-profile.md says which of these values are published, fitted or assumed.
struct FlashProfile {
  std::uint32_t die_count = 48;
  std::uint32_t page_bytes = 32 << 10;
  std::uint32_t buffer_page_count = 512;
  Duration program_time = 400us;
  std::uint64_t sustained_bytes_per_second = 400'000'000;
  // The sustained rate halves this long after the first write.
  Duration slowdown_delay = Duration::max();

  bool operator==(const FlashProfile&) const = default;
};

// The timing of an SSD's write buffer and dies. Full pages of the buffer go to the dies in turn.
// After each program, its die collects garbage for a time that grows with the square of the recent
// write rate. Performs no I/O and reads no clock.
class FlashArray {
 public:
  explicit FlashArray(const FlashProfile& profile);

  // Returns when the buffer has room for the write.
  TimePoint book_write(std::uint64_t length_bytes, TimePoint now);
  // Returns when each die of the range has ended the program and collection that it runs at `now`.
  // Reads go ahead of the programs that have not started.
  TimePoint get_read_start_time(std::uint64_t offset_bytes, std::uint64_t length_bytes,
                                TimePoint now) const;

 private:
  struct Program {
    TimePoint start_time;
    TimePoint end_time;  // With the garbage collection that follows it.
  };

  void book_program();
  // Returns the program of the page `age` pages before the open one; 1 is the latest.
  const Program& get_program(std::uint64_t age) const;

  FlashProfile profile_;
  std::vector<Program> programs_;  // A ring, indexed by the page's number.
  std::uint64_t page_count_ = 0;
  std::uint64_t open_page_bytes_ = 0;
  TimePoint first_write_time_ = kNever;
  TimePoint accept_time_;  // When the latest write enters the buffer.
  double recent_bytes_per_second_ = 0;
  TimePoint rate_update_time_;
};

}  // namespace keel::media
