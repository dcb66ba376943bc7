#include "setup/address_list.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/endpoint.h"
#include "config/files.h"
#include "control/volume.h"
#include "keel/status.h"
#include "wire/capability.h"

namespace keel::setup {
namespace {

[[noreturn]] void reject_line(const std::string& reason) {
  throw Error(StatusCode::kInvalidArgument, reason);
}

std::string parse_address(const std::string& text) try {
  return format_address(parse_endpoint(Machine{text}.format_endpoint(0)));
} catch (const Error&) {
  reject_line(fmt::format("expected a numeric address, not {:?}", text));
}

void add_machine(const std::vector<std::string>& words, AddressList& list) {
  const std::map<std::string, std::vector<Machine>*> machines_by_role{
      {"control", &list.control}, {"storage", &list.storage}, {"compute", &list.compute}};
  const std::string& role = words[0];
  if (!machines_by_role.contains(role) || words.size() < 2 ||
      words.size() > (role == "storage" ? 3 : 2)) {
    reject_line(
        "expected `control ADDRESS`, `storage ADDRESS [FAILURE_DOMAIN]` or `compute ADDRESS`");
  }
  std::vector<Machine>& machines = *machines_by_role.at(role);
  const std::string address = parse_address(words[1]);
  if (std::ranges::count(machines, address, &Machine::address) > 0)
    reject_line(fmt::format("{} is listed twice as {}", address, role));
  machines.push_back({address, words.size() == 3 ? words[2] : address});
  control::validate_name("the failure domain", machines.back().failure_domain);
}

}  // namespace

std::string Machine::format_endpoint(std::uint16_t port) const {
  return address.find(':') == std::string::npos ? fmt::format("{}:{}", address, port)
                                                : fmt::format("[{}]:{}", address, port);
}

AddressList load_address_list(const std::filesystem::path& path) {
  AddressList list;
  unsigned line_number = 0;
  for (const absl::string_view line : absl::StrSplit(config::read_text_file(path), '\n')) {
    ++line_number;
    const std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    try {
      if (!words.empty()) add_machine(words, list);
    } catch (const Error& error) {
      reject_line(fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
    }
  }
  std::set<std::string> failure_domains;
  for (const Machine& machine : list.storage) failure_domains.insert(machine.failure_domain);
  if (list.control.empty() || failure_domains.size() < wire::kMemberCount) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{}: expected a control machine, and storage in at least {} failure "
                            "domains",
                            path.string(), wire::kMemberCount));
  }
  return list;
}

}  // namespace keel::setup
