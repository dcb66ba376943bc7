#include "tools/setup/settings.h"

#include <algorithm>
#include <array>

#include "common/config/files.h"
#include "common/config/table.h"

namespace keel::setup {
namespace {

constexpr std::string_view kMachineKey = "machine";
constexpr auto kSections =
    std::to_array<std::string_view>({"etcd", "controller", "node", "agent", "client"});

toml::table& get_or_create_table(toml::table& parent, std::string_view key) {
  return *parent.emplace<toml::table>(key).first->second.as_table();
}

// `source` is the same table as `sections`, with the positions for errors.
void add_sections(const config::Table& source, const toml::table& sections, toml::table& settings) {
  // The generated keys depend on these two. check_config_files validates the others.
  source.get_table("node").get_tables("shard");
  source.get_table("agent").get_string("socket_directory", "");
  for (const auto& [name, keys] : sections) {
    if (std::ranges::count(kSections, name.str()) == 0 || !keys.is_table())
      source.reject_value(name, "expected one of the tables etcd, controller, node, agent, client");
    toml::table& section = get_or_create_table(settings, name);
    section = merge_tables(section, *keys.as_table());
  }
}

bool has_machine(const AddressList& list, std::string_view name) {
  return std::ranges::any_of(std::array{&list.control, &list.storage, &list.compute},
                             [&](const auto* machines) {
                               return std::ranges::count(*machines, name, &Machine::name) > 0;
                             });
}

}  // namespace

toml::table merge_tables(toml::table table, const toml::table& overrides) {
  for (const auto& [key, value] : overrides) table.insert_or_assign(key, value);
  return table;
}

void Settings::add_file(const std::filesystem::path& path, const AddressList* machines) {
  const std::string text = config::read_text_file(path);
  const config::Table source = config::Table::parse_text(text, path);
  const config::Table machine_source = source.get_table(kMachineKey);
  toml::table sections = toml::parse(text);
  for (const auto& [name, machine_sections] : get_or_create_table(sections, kMachineKey)) {
    if (machines != nullptr && !has_machine(*machines, name))
      machine_source.reject_value(
          name, "expected a machine of the address list, in quotes if it has a dot");
    const config::Table sections_source = machine_source.get_table(name);
    add_sections(sections_source, *machine_sections.as_table(),
                 get_or_create_table(get_or_create_table(table_, kMachineKey), name));
  }
  sections.erase(kMachineKey);
  add_sections(source, sections, table_);
}

toml::table Settings::apply_section(std::string_view section, const Machine& machine,
                                    toml::table defaults) const {
  for (const auto keys : {table_[section], table_[kMachineKey][machine.name][section]}) {
    if (!keys) continue;
    for (const auto& [key, value] : *keys.as_table()) {
      defaults.erase(key);
      if (!value.is_table() || !value.as_table()->empty()) defaults.insert(key, value);
    }
  }
  return defaults;
}

}  // namespace keel::setup
