#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"

// Quantities as operators type and read them. The parsers ignore surrounding whitespace and throw
// Error with kInvalidArgument.
namespace keel::config {

inline constexpr unsigned kCpuCountMax = 1024;

// Parses "4096", "50GiB", "50 gb" or "1.5T" as bytes. Every unit is a power of 1024, as in qemu-img
// and LVM, and case is ignored. A fraction of a byte is rounded up.
std::uint64_t parse_size(std::string_view text);

// Parses a size with an optional "/s" as bytes per second.
std::uint64_t parse_bandwidth(std::string_view text);

// Parses "250us", "50 ms", "1.5s", "10m" or "1h30m". Only "0" needs no unit.
Duration parse_duration(std::string_view text);

// Parses "0-3,8" as CPU numbers below kCpuCountMax, sorted and without duplicates.
std::vector<unsigned> parse_cpu_list(std::string_view text);

// Returns text such as "512 B", "50 GiB" or "1.46 TiB", rounded to at most two decimals.
std::string format_size(std::uint64_t bytes);

// Return text that the corresponding parser maps to the same value. `cpus` must be sorted.
std::string format_duration(Duration duration);
std::string format_cpu_list(const std::vector<unsigned>& cpus);

}  // namespace keel::config
