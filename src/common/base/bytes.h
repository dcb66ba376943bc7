#pragma once

#include <bit>
#include <cstddef>
#include <span>
#include <type_traits>

namespace keel {

static_assert(std::endian::native == std::endian::little,
              "the wire and disk formats are little-endian structs");

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// A struct that is stored or sent as it is laid out in memory. It must have no padding.
template <typename T>
concept Packed = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T>;

template <Packed T>
Bytes get_object_bytes(const T& object) {
  return std::as_bytes(std::span{&object, 1});
}

}  // namespace keel
