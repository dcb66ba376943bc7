#include "control_plane/api/json_schema.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <limits>
#include <nlohmann/json.hpp>

namespace keel::api {

using Json = nlohmann::json;

Json describe_boolean() { return {{"type", "boolean"}}; }

Json describe_integer(std::uint64_t maximum) {
  // Many JSON readers would round this maximum.
  if (maximum == std::numeric_limits<std::uint64_t>::max())
    return {{"type", "integer"}, {"format", "uint64"}, {"minimum", 0}};
  return {{"type", "integer"}, {"format", "int64"}, {"minimum", 0}, {"maximum", maximum}};
}

Json describe_string() { return {{"type", "string"}}; }

Json describe_hexadecimal(std::size_t byte_count) {
  return {{"type", "string"}, {"pattern", fmt::format("^[0-9a-fA-F]{{{}}}$", 2 * byte_count)}};
}

Json describe_enumeration(std::span<const std::string_view> names) {
  return {{"type", "string"}, {"enum", Json::array_t(names.begin(), names.end())}};
}

Json describe_array(const Json& element_schema) {
  return {{"type", "array"}, {"items", element_schema}};
}

Json describe_object(Json& schemas, std::string_view type_name, std::span<const FieldSchema> fields,
                     bool rejects_unknown_keys) {
  const std::string name = absl::StrReplaceAll(std::string{type_name}, {{"::", "."}});
  Json schema{{"type", "object"}};
  for (const FieldSchema& field : fields) {
    schema["properties"][field.key] = field.describe_value(schemas);
    if (field.is_required) schema["required"].push_back(field.key);
  }
  if (rejects_unknown_keys) schema["additionalProperties"] = false;
  schemas[name] = std::move(schema);
  return {{"$ref", "#/components/schemas/" + name}};
}

}  // namespace keel::api
