#pragma once

#include <string>
#include <string_view>

// The JSON form of the control API. Keys are the field names, identifiers are 16 hexadecimal
// digits, enumerators are in snake case, and absent optional fields are omitted.
//
// T is a request or result type of ControlClient, or a std::vector of Tier, VolumeInfo, NodeInfo,
// HolderReport or LeaseUpdate.

namespace keel::api {

// `indent` is the number of spaces per level. A negative value gives a single line.
template <typename T>
std::string encode_json(const T& value, int indent = -1);

// Absent fields keep their defaults. Throws Error with kInvalidArgument, naming the field.
template <typename T>
T decode_json(std::string_view text);

}  // namespace keel::api
