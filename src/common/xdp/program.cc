#include "common/xdp/program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>
#include <netinet/in.h>

namespace keel::xdp {
namespace {

alignas(8) constexpr unsigned char kObjectFile[] = {
#include "redirect_object.inc"
};

// The `struct endpoint` of redirect.bpf.c.
struct EndpointEntry {
  std::array<std::uint8_t, 16> address;
  std::uint32_t port;
};

}  // namespace

Program::Program(Interface interface)
    : interface_(std::move(interface)),
      object_(bpf_object__open_mem(kObjectFile, sizeof kObjectFile, nullptr), bpf_object__close) {
  if (!object_ || bpf_object__load(object_.get()) != 0) {
    throw_setup_error("load the XDP program", interface_, errno,
                      "it needs Linux 5.18 with CONFIG_BPF_SYSCALL and CONFIG_XDP_SOCKETS");
  }
  const bpf_link_create_opts options{.sz = sizeof options, .flags = XDP_FLAGS_DRV_MODE};
  const int program = bpf_program__fd(bpf_object__next_program(object_.get(), nullptr));
  const int link = bpf_link_create(program, static_cast<int>(interface_.index), BPF_XDP, &options);
  if (link < 0) {
    throw_setup_error("attach the XDP program", interface_, -link,
                      link == -EBUSY || link == -EEXIST
                          ? "the interface already has one, for example that of another node"
                          : "the driver must support XDP at this MTU");
  }
  link_ = reactor::FileDescriptor{link};
}

void Program::redirect_endpoint(unsigned queue_index, const Endpoint& endpoint,
                                int descriptor) const {
  const EndpointEntry entry{endpoint.address, htons(endpoint.port)};
  if (bpf_map_update_elem(get_map("endpoints"), &queue_index, &entry, BPF_ANY) != 0 ||
      bpf_map_update_elem(get_map("sockets"), &queue_index, &descriptor, BPF_ANY) != 0) {
    reactor::throw_system_error("update the XDP program's maps on", interface_.name);
  }
}

void Program::stop_redirecting(unsigned queue_index) const {
  bpf_map_delete_elem(get_map("sockets"), &queue_index);
}

int Program::get_map(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

}  // namespace keel::xdp
