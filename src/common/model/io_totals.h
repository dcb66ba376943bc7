#pragma once

#include <array>
#include <cstdint>

namespace keel {

// Counts the reads and writes that a volume's clients have completed, as they submitted them.
struct IoTotals {
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t write_bytes = 0;

  static constexpr std::array kFields{&IoTotals::read_count, &IoTotals::write_count,
                                      &IoTotals::read_bytes, &IoTotals::write_bytes};

  IoTotals& operator+=(const IoTotals& other) {
    for (const auto field : kFields) this->*field += other.*field;
    return *this;
  }
  bool operator==(const IoTotals&) const = default;
};

}  // namespace keel
