#pragma once

#include <functional>
#include <optional>
#include <string>

#include "support/temporary_directory.h"
#include "tools/dev/ports.h"
#include "tools/dev/process.h"

namespace keel::controller {

// A single-member etcd on free loopback ports.
class EtcdServer {
 public:
  EtcdServer() { start_process(); }
  ~EtcdServer() { kill_process(); }

  // Returns once etcd answers.
  void start_process();
  void kill_process();

  std::string get_url() const { return get_port_url(0); }
  // Returns the URL of a reserved port on which nothing listens.
  std::string get_unused_url() const { return get_port_url(2); }

 private:
  std::string get_port_url(unsigned port_index) const;

  test::TemporaryDirectory directory_;
  dev::PortReservation ports_{3};
  std::optional<dev::Process> process_;
};

// Polls `condition`, which may throw Error, and throws if it does not hold within 60 s.
void wait_until(const std::function<bool()>& condition);

}  // namespace keel::controller
