#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "control_plane/api/cluster.h"
#include "control_plane/api/json.h"

namespace keel::cli {

using Row = std::vector<std::string>;

// Returns the rows as lines, in left-aligned columns.
std::string format_table(const std::vector<Row>& rows);
void print_table(const std::vector<Row>& rows);

// Returns text such as "16,000".
std::string format_count(std::uint64_t count);

// Returns text such as "about 12 GiB to copy at 200 MiB/s, 1m2s left".
std::string format_recovery(const api::RecoveryProgress& recovery);

// Throws if standard output is a closed pipe or a full disk.
void flush_output();

void print_json(const nlohmann::json& json);

// Prints a type of the control API.
template <typename T>
void print_control_json(const T& value) {
  fmt::print("{}\n", api::encode_json(value, 2));
}

}  // namespace keel::cli
