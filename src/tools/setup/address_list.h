#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace keel::setup {

struct Machine {
  std::string name;            // A host name in lower case, or else `address`.
  std::string address;         // Numeric, in its canonical form, without brackets.
  std::string failure_domain;  // The default is the name.
};

// `host` is a machine's name or address.
std::string format_endpoint(const std::string& host, std::uint16_t port);

// One machine may be in several of the lists.
struct AddressList {
  std::vector<Machine> control;
  std::vector<Machine> storage;
  std::vector<Machine> compute;
};

// Each line is `control ADDRESS`, `storage ADDRESS [FAILURE_DOMAIN]` or `compute ADDRESS`, and `#`
// starts a comment. An ADDRESS may be a host name, which this resolves. Throws Error.
AddressList load_address_list(const std::filesystem::path& path);

}  // namespace keel::setup
