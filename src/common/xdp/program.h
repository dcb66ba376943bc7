#pragma once

#include <memory>

#include "common/reactor/file_descriptor.h"
#include "common/xdp/interface.h"

struct bpf_object;

namespace keel::xdp {

// redirect.bpf.c, attached to one interface in the driver's mode. The kernel detaches it when this
// object is destroyed or the process ends, also by a crash. Threads may use different queues
// concurrently. Failures throw Error.
class Program {
 public:
  static constexpr unsigned kQueueCountMax = 1024;

  explicit Program(Interface interface);

  const Interface& get_interface() const { return interface_; }

  // Sends the datagrams for `endpoint` that arrive on the queue to the AF_XDP socket `descriptor`.
  void redirect_endpoint(unsigned queue_index, const Endpoint& endpoint, int descriptor) const;
  // Passes them to the kernel again.
  void stop_redirecting(unsigned queue_index) const;

 private:
  int get_map(const char* name) const;

  const Interface interface_;
  const std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  reactor::FileDescriptor link_;
};

}  // namespace keel::xdp
