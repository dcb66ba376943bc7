#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "common/base/bytes.h"
#include "common/base/geometry.h"
#include "common/base/ids.h"

namespace keel::fuzz {

// The fuzzer's bytes, as a source of choices. Every choice is zero once they are exhausted.
class Input : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  bool is_exhausted() { return remaining_bytes() == 0; }

  std::uint32_t take_below(std::uint32_t bound) {
    return ConsumeIntegralInRange<std::uint32_t>(0, bound - 1);
  }

  // Returns `expected` half of the time. Otherwise returns a value near it, near a boundary, or
  // any value, so that short inputs get past validation and still reach its edges.
  template <typename T>
  T take_near(T expected) {
    const auto value = static_cast<std::uint64_t>(expected);
    switch (take_below(8)) {
      case 4:
        return static_cast<T>(value + take_below(9) - 4);
      case 5:
        return static_cast<T>(take_below(256));
      case 6:
        return static_cast<T>(
            PickValueInArray<std::uint64_t>({0, kStripeBlockCountMax, kEpochCounterMax + 1,
                                             2 * (kEpochCounterMax + 1), 1ULL << 63}) +
            take_below(5) - 2);
      case 7:
        return static_cast<T>(ConsumeIntegral<std::uint64_t>());
      default:
        return expected;
    }
  }
};

// A change to one aligned field of a structure that is known only when the change is applied.
class FieldMutation {
 public:
  explicit FieldMutation(Input& input)
      : width_bytes_(input.PickValueInArray<std::size_t>({8, 4, 1})),
        field_index_(input.take_below(input.ConsumeBool() ? 1024 : 32)),
        is_relative_(input.ConsumeBool()),
        operand_(input.take_near<std::uint64_t>(1)) {}

  void apply(MutableBytes bytes) const {
    if (bytes.size() < width_bytes_) return;
    std::byte* const field = &bytes[field_index_ % (bytes.size() / width_bytes_) * width_bytes_];
    std::uint64_t value = 0;
    if (is_relative_) std::memcpy(&value, field, width_bytes_);
    value += operand_;
    std::memcpy(field, &value, width_bytes_);
  }

 private:
  std::size_t width_bytes_;
  std::size_t field_index_;
  bool is_relative_;
  std::uint64_t operand_;
};

// The body of LLVMFuzzerTestOneInput, for a Program that is constructed from an Input.
template <typename Program>
int run_program(const std::uint8_t* data, std::size_t size) {
  Input input(data, size);
  Program(input).run_input();
  return 0;
}

}  // namespace keel::fuzz
