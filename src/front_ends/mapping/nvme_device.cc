#include "front_ends/mapping/nvme_device.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <systemd/sd-id128.h>

#include <algorithm>
#include <fstream>
#include <regex>
#include <thread>

#include "common/base/time.h"
#include "control_plane/security/secrets.h"
#include "front_ends/mapping/subprocess.h"
#include "keel/status.h"

namespace keel::mapping {
namespace {

using std::filesystem::path;

constexpr const char* kFabricsDevice = "/dev/nvme-fabrics";
constexpr Duration kDeviceTimeout = 60s;
constexpr Duration kReconnectionTimeout = 20s;
constexpr Duration kDevicePollInterval = 20ms;

// A controller reconnects every second, for as long as the agent is away.
constexpr int kReconnectDelaySeconds = 1;
constexpr int kNoLossTimeout = -1;

// Both are empty if a device disappears meanwhile.
std::string read_attribute(const path& attribute) {
  std::string line;
  std::getline(std::ifstream{attribute}, line);
  return std::string{absl::StripAsciiWhitespace(line)};
}

std::vector<path> list_directory(const path& directory) {
  std::vector<path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{directory, error};
       entry != std::filesystem::directory_iterator{}; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

void write_command(const path& file, const std::string& text, std::string_view operation) {
  const reactor::FileDescriptor descriptor{open(file.c_str(), O_WRONLY | O_CLOEXEC)};
  if (!descriptor.is_valid() || write(descriptor.get(), text.data(), text.size()) < 0)
    reactor::throw_system_error(operation, file.native());
}

// The kernel's default changes with each boot, and an attachment has a limited number of hosts.
// Its own is also independent of those that `nvme connect` has used, which must keep their host ID.
std::string get_host_name() {
  sd_id128_t machine_id{};
  sd_id128_get_machine(&machine_id);  // It stays zero on a host without one.
  return "keel host " + security::format_hex(machine_id.bytes);
}

}  // namespace

std::vector<KernelController> list_kernel_controllers() {
  std::vector<KernelController> controllers;
  for (const path& directory : list_directory("/sys/class/nvme")) {
    if (read_attribute(directory / "model") != nvme::kModelName) continue;
    controllers.push_back(
        {directory, read_attribute(directory / "serial"), read_attribute(directory / "subsysnqn")});
  }
  return controllers;
}

std::vector<std::string> make_connect_arguments(const nvme::Address& address) {
  return {"--transport=tcp",
          "--traddr=" + format_address(address.endpoint),
          fmt::format("--trsvcid={}", address.endpoint.port),
          "--nqn=" + address.nqn,
          fmt::format("--reconnect-delay={}", kReconnectDelaySeconds),
          fmt::format("--ctrl-loss-tmo={}", kNoLossTimeout)};
}

void prepare_initiator() {
  if (geteuid() != 0)
    throw Error(StatusCode::kPermissionDenied, "only root can connect a block device");
  if (std::filesystem::exists("/sys/module/nvme_tcp")) return;
  try {
    run_subprocess({"modprobe", "nvme-tcp"});
  } catch (const Error& error) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("a block device needs the kernel module nvme-tcp: {}", error.what()));
  }
}

void connect_controller(const nvme::Address& address) {
  const std::string host_name = get_host_name();
  write_command(
      kFabricsDevice,
      fmt::format("transport=tcp,traddr={},trsvcid={},nqn={},hostnqn={},hostid={},"
                  "reconnect_delay={},ctrl_loss_tmo={},disable_sqflow",
                  format_address(address.endpoint), address.endpoint.port, address.nqn,
                  nvme::derive_nqn(host_name), nvme::format_uuid(nvme::derive_uuid(host_name)),
                  kReconnectDelaySeconds, kNoLossTimeout),
      "connect to the agent (see dmesg and the agent's log) through");
}

KernelController wait_for_connection(const std::string& public_nqn) {
  const TimePoint deadline = BootClock::now() + kReconnectionTimeout;
  while (BootClock::now() < deadline) {
    for (const KernelController& controller : list_kernel_controllers()) {
      if (controller.public_nqn == public_nqn &&
          read_attribute(controller.directory / "state") == "live") {
        return controller;
      }
    }
    std::this_thread::sleep_for(kDevicePollInterval);
  }
  throw Error(StatusCode::kUnavailable,
              fmt::format("the volume's device has not reconnected to the agent within {} s; see "
                          "dmesg and the agent's log",
                          kReconnectionTimeout / 1s));
}

bool is_fenced(const KernelController& controller) {
  int id = 0;
  return absl::SimpleAtoi(read_attribute(controller.directory / "cntlid"), &id) &&
         id >= nvme::kFencedControllerIdMin;
}

void delete_controller(const KernelController& controller) {
  write_command(controller.directory / "delete_controller", "1", "disconnect through");
}

std::optional<path> find_block_device(const std::string& public_nqn) {
  const std::regex name_pattern{"nvme[0-9]+n[0-9]+"};
  // A disk's parent is its subsystem, or its controller in a kernel without NVMe multipath.
  for (const path& disk : list_directory("/sys/block")) {
    if (std::regex_match(disk.filename().native(), name_pattern) &&
        read_attribute(disk / "device/subsysnqn") == public_nqn) {
      return "/dev" / disk.filename();
    }
  }
  return std::nullopt;
}

DevicePaths wait_for_device(const std::string& public_nqn, const std::string& serial_number) {
  const path link = fmt::format("/dev/disk/by-id/nvme-{}_{}", nvme::kModelName, serial_number);
  const bool has_udev = std::filesystem::exists("/run/udev/control");
  const TimePoint deadline = BootClock::now() + kDeviceTimeout;
  while (BootClock::now() < deadline) {
    if (const std::optional<path> device = find_block_device(public_nqn)) {
      const path& stable_path = has_udev ? link : *device;
      std::error_code ignored;
      if (canonical(stable_path, ignored) == *device) return {*device, stable_path};
    }
    std::this_thread::sleep_for(kDevicePollInterval);
  }
  throw Error(StatusCode::kUnavailable,
              fmt::format("the volume is connected, but {} did not appear within {} s; see dmesg",
                          link.native(), kDeviceTimeout / 1s));
}

reactor::FileDescriptor claim_device(const path& device) {
  reactor::FileDescriptor descriptor{open(device.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC)};
  if (!descriptor.is_valid() && errno == EBUSY) {
    throw Error(StatusCode::kConflict,
                fmt::format("{} is mounted or in use; see `lsblk {}`, and unmount it first",
                            device.native(), device.native()));
  }
  if (!descriptor.is_valid()) reactor::throw_system_error("open", device.native());
  // It fails for a fenced volume, whose cache can never be written.
  fsync(descriptor.get());
  return descriptor;
}

}  // namespace keel::mapping
