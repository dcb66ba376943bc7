#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "common/base/endpoint.h"
#include "common/reactor/file_descriptor.h"
#include "common/reactor/network_namespace.h"

namespace keel::test {

// A network namespace without a name, which ends with the test's process.
class Host {
 public:
  Host() {
    std::thread{[this] {
      if (unshare(CLONE_NEWNET) == 0)
        namespace_ =
            reactor::FileDescriptor{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
    }}.join();
  }

  bool is_valid() const { return namespace_.is_valid(); }
  std::string get_path() const { return fmt::format("/proc/{}/fd/{}", getpid(), namespace_.get()); }

  template <typename Function>
  auto run_function(Function function) const {
    return reactor::run_in_network_namespace(get_path(), function);
  }
  void run_command(const std::string& command) const {
    ASSERT_EQ(run_function([&] { return std::system(command.c_str()); }), 0) << command;
  }

  // Returns how many datagrams the kernel's UDP sockets have received and sent.
  std::uint64_t count_kernel_datagrams() const {
    return run_function([] {
      std::uint64_t total = 0;
      std::ifstream ipv4{"/proc/thread-self/net/snmp"};
      for (std::string line; std::getline(ipv4, line);) {
        std::string name;
        std::array<std::uint64_t, 4> values{};  // InDatagrams, NoPorts, InErrors, OutDatagrams
        std::istringstream{line} >> name >> values[0] >> values[1] >> values[2] >> values[3];
        if (name == "Udp:") total += values[0] + values[3];
      }
      std::ifstream ipv6{"/proc/thread-self/net/snmp6"};
      std::uint64_t value = 0;
      for (std::string name; ipv6 >> name >> value;) {
        if (name == "Udp6InDatagrams" || name == "Udp6OutDatagrams") total += value;
      }
      return total;
    });
  }

 private:
  reactor::FileDescriptor namespace_;
};

// Two hosts whose only interfaces, lo and eth0, lead to no other host.
struct VethLink {
  static bool is_permitted() { return Host{}.is_valid(); }

  VethLink(std::size_t mtu_bytes, bool is_ipv6)
      : server_endpoint(parse_endpoint(is_ipv6 ? "[fd6b::1]:7000" : "198.18.0.1:7000")),
        client_endpoint(parse_endpoint(is_ipv6 ? "[fd6b::2]:7001" : "198.18.0.2:7001")) {
    server.run_command(
        fmt::format("ip link add eth0 mtu {0} type veth peer name eth0 mtu {0} netns {1}",
                    mtu_bytes, client.get_path()));
    for (const auto& [host, endpoint] :
         {std::pair{&server, server_endpoint}, std::pair{&client, client_endpoint}}) {
      host->run_command(
          fmt::format("ip link set lo up && ip link set eth0 up && ip address add {}/{} dev eth0",
                      format_address(endpoint), is_ipv6 ? "64 nodad" : "24"));
    }
    // A link transmits only once the kernel has noticed its carrier.
    for (const Host* host : {&server, &client})
      host->run_command("until ip link show eth0 | grep -q 'state UP'; do sleep 0.01; done");
  }

  const Host server;
  const Host client;
  const Endpoint server_endpoint;
  const Endpoint client_endpoint;
};

}  // namespace keel::test
