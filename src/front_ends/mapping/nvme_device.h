#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/reactor/file_descriptor.h"
#include "front_ends/nvme/address.h"

// Linux's NVMe/TCP initiator, through /dev/nvme-fabrics and sysfs. Functions throw Error.
namespace keel::mapping {

// A controller of this host's kernel that is, or was, connected to an agent.
struct KernelController {
  std::filesystem::path directory;  // In sysfs.
  std::string serial_number;
  std::string public_nqn;
};

std::vector<KernelController> list_kernel_controllers();

// Returns the arguments of `nvme connect`.
std::vector<std::string> make_connect_arguments(const nvme::Address& address);

// Loads the kernel's module, and checks that the caller may connect.
void prepare_initiator();
// Returns when the controller is live. Unlike `nvme connect`, it shows the secret to nobody.
void connect_controller(const nvme::Address& address);
// Returns a controller of the subsystem, once one is live.
KernelController wait_for_connection(const std::string& public_nqn);
// Whether another host has replaced that of the live `controller`, so that its I/O fails.
bool is_fenced(const KernelController& controller);
// Fails the requests that wait for it.
void delete_controller(const KernelController& controller);

// Returns /dev/nvmeXnY, unless the kernel has not yet found the subsystem's namespace.
std::optional<std::filesystem::path> find_block_device(const std::string& public_nqn);

struct DevicePaths {
  std::filesystem::path device;       // /dev/nvmeXnY.
  std::filesystem::path stable_path;  // udev's link, or `device` on a host without udev.
};

DevicePaths wait_for_device(const std::string& public_nqn, const std::string& serial_number);

// Writes back the device's cache, and keeps it from being mounted while the result is open. Throws
// kConflict if it, or a partition, is mounted or has another exclusive user.
reactor::FileDescriptor claim_device(const std::filesystem::path& device);

}  // namespace keel::mapping
