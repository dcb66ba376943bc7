#include "tools/setup/config_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "common/config/files.h"
#include "common/config/table.h"
#include "keel/status.h"

namespace keel::setup {
namespace {

using nlohmann::json;

bool is_json(const std::filesystem::path& path) { return path.extension() == ".yaml"; }

void append_value(const json& value, toml::array& values) {
  if (value.is_object()) return values.push_back(convert_to_toml(value));
  if (value.is_boolean()) return values.push_back(value.get<bool>());
  if (value.is_number_integer()) return values.push_back(value.get<std::int64_t>());
  if (value.is_number()) return values.push_back(value.get<double>());
  if (!value.is_array()) return values.push_back(value.get<std::string>());
  toml::array elements;
  for (const json& element : value) append_value(element, elements);
  values.push_back(std::move(elements));
}

}  // namespace

toml::table convert_to_toml(const json& object) {
  toml::table table;
  toml::array values;
  for (const auto& [key, value] : object.items()) {
    append_value(value, values);
    table.insert(key, values.back());
  }
  return table;
}

toml::table read_config_file(const std::filesystem::path& path) try {
  const std::string text = config::read_text_file(path);
  if (is_json(path)) return convert_to_toml(json::parse(text));
  // This call applies the limits, and names the position of an error.
  config::Table::parse_text(text, path);
  return toml::parse(text);
} catch (const json::exception& error) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{} must stay JSON: {}", path.string(), error.what()));
}

void write_config_file(const std::filesystem::path& path, const toml::table& table) {
  std::ostringstream text;
  if (is_json(path)) {
    text << toml::json_formatter{table};
  } else {
    text << "# Written by `keel cluster init`.\n" << table;
  }
  config::write_private_file(path, text.str() + '\n');
}

}  // namespace keel::setup
