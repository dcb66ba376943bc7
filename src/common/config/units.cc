#include "common/config/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <regex>
#include <set>

#include "keel/status.h"

namespace keel::config {
namespace {

constexpr std::array<std::string_view, 6> kSizeUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
constexpr std::size_t kQuantityLengthMax = 64;

[[noreturn]] void reject_text(std::string_view kind, std::string_view text,
                              std::string_view reason) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("invalid {} \"{}\": {}", kind, text, reason));
}

std::string strip_whitespace(std::string_view text) {
  std::string stripped{text};
  absl::StripAsciiWhitespace(&stripped);
  return stripped;
}

// `pattern` captures the number and the unit's prefix letter.
std::uint64_t parse_bytes(std::string_view kind, std::string_view text, const std::regex& pattern,
                          std::string_view example) {
  const std::string quantity = absl::AsciiStrToLower(strip_whitespace(text));
  std::smatch match;
  if (quantity.size() > kQuantityLengthMax || !std::regex_match(quantity, match, pattern)) {
    reject_text(kind, text,
                fmt::format("expected a non-negative number without separators and a unit of B, "
                            "KiB, MiB, GiB, TiB or PiB, such as {}",
                            example));
  }
  const int exponent = match[2].matched ? 10 * std::string_view{"bkmgtp"}.find(match.str(2)) : 0;
  // A long double holds every 64-bit integer exactly.
  const long double bytes = std::ldexp(std::stold(match.str(1)), exponent);
  if (bytes >= 0x1p63L) reject_text(kind, text, "the value must be below 8192 PiB");
  if (exponent == 0 && match.str(1).find('.') != std::string::npos) {
    reject_text(kind, text, fmt::format("a fraction needs a unit, such as {}", example));
  }
  return static_cast<std::uint64_t>(std::ceil(bytes));
}

}  // namespace

std::uint64_t parse_size(std::string_view text) {
  static const auto& kPattern = *new std::regex{R"((\d+(?:\.\d+)?)\s*(?:([kmgtp])i?)?b?)"};
  return parse_bytes("size", text, kPattern, "50GiB");
}

std::uint64_t parse_bandwidth(std::string_view text) {
  static const auto& kPattern = *new std::regex{R"((\d+(?:\.\d+)?)\s*(?:([kmgtp])i?)?b?(?:/s)?)"};
  for (const std::string_view bit_rate : {"Kb/s", "Mb/s", "Gb/s"}) {
    if (text.find(bit_rate) != std::string_view::npos) {
      reject_text("bandwidth", text, "the unit denotes bits; give bytes, such as 200MiB/s");
    }
  }
  return parse_bytes("bandwidth", text, kPattern, "200MiB/s");
}

Duration parse_duration(std::string_view text) {
  constexpr absl::Duration kDurationMax = absl::Hours(24 * 365);
  // A space may stand beside a unit, but not inside a number.
  static const auto& kUnitSpace = *new std::regex{R"( (?=[^\d.])|([a-z]) )"};
  const std::string compact = std::regex_replace(
      absl::StrReplaceAll(strip_whitespace(text), {{"µs", "us"}, {"min", "m"}}), kUnitSpace, "$1");
  absl::Duration duration;
  if (!absl::ParseDuration(compact, &duration) || duration < absl::ZeroDuration() ||
      duration > kDurationMax) {
    reject_text("duration", text,
                "expected at most 8760h, as a non-negative number and a unit of ns, us, ms, s, m "
                "or h, such as 50ms");
  }
  return absl::ToChronoNanoseconds(duration);
}

std::vector<unsigned> parse_cpu_list(std::string_view text) {
  std::set<unsigned> cpus;
  const std::vector<std::string> ranges = absl::StrSplit(std::string{text}, ',');
  for (const std::string& range : ranges) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    unsigned first = 0;
    unsigned last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= kCpuCountMax) {
      reject_text("CPU list", text,
                  fmt::format("expected numbers below {} and ascending ranges, such as 0-3,8",
                              kCpuCountMax));
    }
    for (unsigned cpu = first; cpu <= last; ++cpu) cpus.insert(cpu);
  }
  return {cpus.begin(), cpus.end()};
}

std::string format_size(std::uint64_t bytes) {
  auto value = static_cast<double>(bytes);
  std::size_t unit_index = 0;
  for (; value >= 1024 && unit_index + 1 < kSizeUnits.size(); ++unit_index) value /= 1024;
  return fmt::format("{:g} {}", std::round(value * 100) / 100, kSizeUnits[unit_index]);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

std::string format_cpu_list(const std::vector<unsigned>& cpus) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < cpus.size(); first = ++last) {
    while (last + 1 < cpus.size() && cpus[last + 1] == cpus[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(cpus[first])
                                   : fmt::format("{}-{}", cpus[first], cpus[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

}  // namespace keel::config
