#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string_view>

// Schemas of the JSON form, in the dialect of OpenAPI 3.0.

namespace keel::api {

// Returns the schema of encode_json<T>, and adds the structs that it refers to to `schemas`, which
// is the document's components.schemas.
template <typename T>
nlohmann::json describe_json(nlohmann::json& schemas);

using DescribeFunction = nlohmann::json (*)(nlohmann::json& schemas);

struct FieldSchema {
  const char* key;
  DescribeFunction describe_value;
  bool is_required;
};

nlohmann::json describe_boolean();
nlohmann::json describe_integer(std::uint64_t maximum);
nlohmann::json describe_string();
nlohmann::json describe_hexadecimal(std::size_t byte_count);
nlohmann::json describe_enumeration(std::span<const std::string_view> names);
nlohmann::json describe_array(const nlohmann::json& element_schema);
// Adds the struct to `schemas`, and returns a reference to it.
nlohmann::json describe_object(nlohmann::json& schemas, std::string_view type_name,
                               std::span<const FieldSchema> fields, bool rejects_unknown_keys);

}  // namespace keel::api
