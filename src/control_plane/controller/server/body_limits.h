#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

// The bounds on the memory that request bodies occupy in a controller.

namespace keel::controller {

// This limit applies to the routes without a cost, which carry the reports of nodes and holders.
inline constexpr std::size_t kReportBodyBytesMax = std::size_t{32} << 20;
inline constexpr std::size_t kBodyBytesMax = std::size_t{1} << 20;

// A share of the memory for the bodies of all requests in progress, until its destruction.
class BodyReservation {
 public:
  static constexpr std::uint64_t kTotalBytesMax = std::uint64_t{256} << 20;

  // Adds `body_bytes` to `total_bytes`. Throws Error with kUnavailable if that would exceed
  // kTotalBytesMax, unless the body is within kBodyBytesMax, so that heartbeats always pass.
  BodyReservation(std::atomic<std::uint64_t>& total_bytes, std::uint64_t body_bytes);
  BodyReservation(const BodyReservation&) = delete;
  ~BodyReservation() { total_bytes_ -= body_bytes_; }

 private:
  std::atomic<std::uint64_t>& total_bytes_;
  const std::uint64_t body_bytes_;
};

// Throws Error with kInvalidArgument if `body` has too many JSON values. A value of two bytes takes
// tens of bytes once it is parsed, so a limit on the size alone would allow gigabytes.
void check_json_value_count(std::string_view body);

}  // namespace keel::controller
