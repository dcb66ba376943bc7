#pragma once

#include <toml++/toml.h>

#include <filesystem>

#include "tools/setup/address_list.h"

namespace keel::setup {

// Returns `table` with the top-level keys of `overrides`.
toml::table merge_tables(toml::table table, const toml::table& overrides);

// The keys that the operator adds to the configuration files. A section is one of the tables etcd,
// controller, node, agent and client, for all machines or below [machine.NAME].
class Settings {
 public:
  // Adds the keys of a TOML file, which replace earlier ones. Throws Error, also if `machines` is
  // present and lacks a machine of the file.
  void add_file(const std::filesystem::path& path, const AddressList* machines = nullptr);
  const toml::table& get_table() const { return table_; }

  // Returns `defaults` with the section's keys for `machine`. The value {} removes a key.
  toml::table apply_section(std::string_view section, const Machine& machine,
                            toml::table defaults) const;

 private:
  toml::table table_;
};

}  // namespace keel::setup
