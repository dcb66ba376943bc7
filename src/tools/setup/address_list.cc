#include "tools/setup/address_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <regex>
#include <set>

#include "common/base/endpoint.h"
#include "common/config/files.h"
#include "control_plane/api/volume.h"
#include "data_plane/wire/capability.h"
#include "keel/status.h"

namespace keel::setup {
namespace {

[[noreturn]] void reject_line(const std::string& reason) {
  throw Error(StatusCode::kInvalidArgument, reason);
}

// Returns the host's only IPv4 address, or else its only IPv6 address.
std::string resolve_host_name(const std::string& name) {
  boost::asio::io_context context;
  boost::system::error_code error;
  std::set<std::string> ipv4_addresses;
  std::set<std::string> ipv6_addresses;
  using boost::asio::ip::tcp;
  for (const auto& entry :
       tcp::resolver{context}.resolve(name, "0", tcp::resolver::numeric_service, error)) {
    const auto address = entry.endpoint().address();
    (address.is_v4() ? ipv4_addresses : ipv6_addresses).insert(address.to_string());
  }
  if (error) reject_line(fmt::format("cannot resolve {}: {}", name, error.message()));
  const auto& addresses = ipv4_addresses.empty() ? ipv6_addresses : ipv4_addresses;
  if (addresses.size() != 1)
    reject_line(
        fmt::format("{} has the addresses {}; list one of them", name, fmt::join(addresses, ", ")));
  return *addresses.begin();
}

Machine parse_machine(const std::string& text) try {
  const std::string address = format_address(parse_endpoint(format_endpoint(text, 0)));
  return {address, address, address};
} catch (const Error&) {
  // The last label starts with a letter, because the resolver would take "10.1" for 10.0.0.1.
  static const std::regex kHostNamePattern{R"(([a-z0-9][a-z0-9-]*\.)*[a-z][a-z0-9-]*)"};
  constexpr std::size_t kHostNameBytesMax = 250;  // With "node@", it is a token's name.
  const std::string name = absl::AsciiStrToLower(text);
  if (name.size() > kHostNameBytesMax || !std::regex_match(name, kHostNamePattern))
    reject_line(fmt::format("expected a numeric address or a host name, not {:?}", text));
  return {name, resolve_host_name(name), name};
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
  Machine machine = parse_machine(words[1]);
  if (std::ranges::count(machines, machine.address, &Machine::address) > 0)
    reject_line(fmt::format("{} is listed twice as {}", machine.address, role));
  // Debian resolves a machine's own name to 127.0.1.1.
  const auto is_loopback = [](const Machine& other) {
    return parse_endpoint(format_endpoint(other.address, 0)).is_loopback();
  };
  for (const auto& [other_role, others] : machines_by_role) {
    if (others->empty() || is_loopback(others->front()) == is_loopback(machine)) continue;
    reject_line(fmt::format("{} and {} cannot reach each other, because one is a loopback address",
                            others->front().address, machine.address));
  }
  if (words.size() == 3) machine.failure_domain = words[2];
  machines.push_back(std::move(machine));
  api::validate_name("the failure domain", machines.back().failure_domain);
}

}  // namespace

std::string format_endpoint(const std::string& host, std::uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

AddressList load_address_list(const std::filesystem::path& path) {
  AddressList list;
  unsigned line_number = 0;
  const std::string text =
      absl::StrReplaceAll(config::read_text_file(path), {{"\r\n", "\n"}, {"\r", "\n"}});
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    try {
      if (!words.empty()) add_machine(words, list);
    } catch (const Error& error) {
      reject_line(fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
    }
  }
  std::set<std::string> failure_domains;
  for (const Machine& machine : list.storage) failure_domains.insert(machine.failure_domain);
  if (list.control.empty() || failure_domains.size() < kTwoCopies.get_member_count()) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{}: expected a control machine, and storage in at least {} failure "
                            "domains",
                            path.string(), kTwoCopies.get_member_count()));
  }
  return list;
}

}  // namespace keel::setup
