#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <initializer_list>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace keel::simulation {

// SplitMix64 with its own distributions. Those of the standard library differ between
// implementations, and a seed must reproduce a run on every machine.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw() {
    std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // `bound` must not be zero.
  std::uint64_t draw_below(std::uint64_t bound) { return draw() % bound; }
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration{draw_between(minimum.count(), maximum.count())};
  }
  bool draw_chance(double probability) {
    return probability > 0 && static_cast<double>(draw() >> 11) * 0x1p-53 < probability;
  }
  template <typename T>
  T draw_from(std::initializer_list<T> values) {
    return values.begin()[draw_below(values.size())];
  }

  void fill_bytes(MutableBytes bytes) {
    std::size_t offset = 0;
    for (; offset + sizeof(state_) <= bytes.size(); offset += sizeof(state_)) {
      const std::uint64_t word = draw();
      std::memcpy(&bytes[offset], &word, sizeof(word));
    }
    for (; offset < bytes.size(); ++offset) bytes[offset] = static_cast<std::byte>(draw());
  }

 private:
  std::uint64_t state_;
};

// A uniform latency with occasional outliers, which reorder independent operations.
struct LatencyModel {
  Duration minimum = 20us;
  Duration maximum = 100us;
  double outlier_probability = 0.02;
  Duration outlier_maximum = 2ms;

  Duration draw(Random& random) const {
    const bool is_outlier = random.draw_chance(outlier_probability);
    return random.draw_duration(minimum, is_outlier ? std::max(maximum, outlier_maximum) : maximum);
  }
};

}  // namespace keel::simulation
