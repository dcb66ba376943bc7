#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <thread>

#include "common/logging/log.h"
#include "front_ends/csi/catalog.h"
#include "front_ends/csi/fields.h"
#include "front_ends/csi/file_system.h"
#include "front_ends/csi/mounts.h"
#include "front_ends/csi/services.h"
#include "front_ends/mapping/mapping.h"

namespace keel::csi {
namespace {

using agent::AgentClient;
using AccessMode = v1::VolumeCapability::AccessMode;
using std::filesystem::path;

constexpr Duration kGrowthTimeout = 30s;
constexpr Duration kGrowthPollInterval = 50ms;

struct Device {
  path node_path;
  dev_t number = 0;

  explicit Device(path node) : node_path(std::move(node)) {
    struct stat status {};
    if (stat(node_path.c_str(), &status) != 0)
      reactor::throw_system_error("find", node_path.native());
    number = status.st_rdev;
  }

  void send_control(unsigned long request, void* argument) const {
    const reactor::FileDescriptor descriptor{open(node_path.c_str(), O_RDONLY | O_CLOEXEC)};
    if (!descriptor.is_valid() || ioctl(descriptor.get(), request, argument) != 0)
      reactor::throw_system_error("access", node_path.native());
  }

  std::uint64_t get_size() const {
    std::uint64_t size_bytes = 0;
    send_control(BLKGETSIZE64, &size_bytes);
    return size_bytes;
  }
};

// It asks no controller, because the orchestrator polls the statistics of every volume.
std::optional<Device> find_device(const AgentClient& agent, const std::string& volume_name) {
  for (const agent::AttachmentInfo& attachment : agent.list_attachments()) {
    if (attachment.volume_name != volume_name || attachment.tenant != agent.get_tenant()) continue;
    if (const auto node_path = mapping::find_mapped_device(attachment)) return Device{*node_path};
  }
  return std::nullopt;
}

// Throws kNotFound unless the volume is staged or published at `volume_path`.
std::pair<Device, Mount> get_mounted_volume(const AgentClient& agent, const std::string& volume_id,
                                            const std::string& volume_path) {
  const std::optional<Mount> mount = find_mount(require_field("volume_path", volume_path));
  const std::optional<Device> device = find_device(agent, require_field("volume_id", volume_id));
  if (mount && device && mount->device_number == device->number) return {*device, *mount};
  throw CallError(CallCode::kNotFound,
                  fmt::format("volume \"{}\" is not at {}", volume_id, volume_path));
}

// Returns whether an earlier call has mounted `device` at `target`. It removes the mount of a
// device that has disappeared, as that of a fenced attachment does when the volume is mapped again.
bool is_mounted(const Device& device, const path& target, const v1::VolumeCapability& capability,
                bool is_read_only) {
  const std::optional<Mount> mount = find_mount(target);
  if (!mount) return false;
  const dev_t number = mount->device_number;
  if (!exists(path{fmt::format("/sys/dev/block/{}:{}", major(number), minor(number))})) {
    unmount_target(target);
    return false;
  }
  if (number == device.number && mount->is_read_only == is_read_only &&
      (capability.has_block() ? mount->is_raw_device
                              : mount->type == get_file_system_type(capability)))
    return true;
  throw CallError(
      CallCode::kAlreadyExists,
      fmt::format("{} has another volume, access type or read-only flag", target.native()));
}

bool is_read_only(const v1::VolumeCapability& capability) {
  return capability.access_mode().mode() == AccessMode::SINGLE_NODE_READER_ONLY ||
         std::ranges::count(capability.mount().mount_flags(), "ro") > 0;
}

void stage_file_system(const Device& device, const path& staging_path,
                       const v1::VolumeCapability& capability) {
  const std::string type = get_file_system_type(capability);
  const bool is_writable = !is_read_only(capability);
  if (!is_mounted(device, staging_path, capability, !is_writable)) {
    if (needs_format(device.node_path, type)) {
      if (!is_writable)
        throw CallError(CallCode::kFailedPrecondition, "a read-only volume has no file system");
      format_device(device.node_path, type);
    }
    std::string options = get_mount_options(type);
    for (const std::string& flag : capability.mount().mount_flags()) options += "," + flag;
    mount_file_system(device.node_path, staging_path, type,
                      is_writable ? options : options + ",ro");
  }
  // A clone can be larger than its source.
  if (is_writable) grow_file_system(device.node_path, staging_path, type);
}

// The attach is never forced: ControllerUnpublishVolume has ended the previous node's attachment.
v1::Empty stage_volume(const AgentClient& agent, const v1::NodeStageVolumeRequest& request) {
  const path staging_path = require_field("staging_target_path", request.staging_target_path());
  validate_capability(request.volume_capability());
  mapping::prepare_initiator();
  const agent::AttachmentInfo attachment =
      agent.attach_volume(request.volume_id(), {.protocol = agent::Protocol::kNvme});
  const Device device{mapping::connect_attachment(attachment, /*is_forced=*/false).device};
  if (request.volume_capability().has_mount())
    stage_file_system(device, staging_path, request.volume_capability());
  logging::log_info("staged a volume",
                    {{"volume", request.volume_id()}, {"device", device.node_path.native()}});
  return {};
}

// Returns the mounts of `device` other than the staged one.
std::vector<Mount> list_publications(const Device& device, const path& staging_path) {
  std::vector<Mount> mounts = list_mounts(device.number);
  if (const std::optional<Mount> staged = find_mount(staging_path))
    std::erase_if(mounts, [&](const Mount& mount) { return mount.target == staged->target; });
  return mounts;
}

[[noreturn]] void throw_published(const Mount& publication, std::string_view detail = "") {
  throw CallError(CallCode::kFailedPrecondition, fmt::format("the volume is published at {}{}",
                                                             publication.target.native(), detail));
}

v1::Empty unstage_volume(const AgentClient& agent, const v1::NodeUnstageVolumeRequest& request) {
  const std::string& name = request.volume_id();
  const path staging_path = require_field("staging_target_path", request.staging_target_path());
  // Nothing else keeps a bound device node from outliving its device, whose number is then reused.
  if (const std::optional<Device> device = find_device(agent, name)) {
    const std::vector<Mount> publications = list_publications(*device, staging_path);
    if (!publications.empty()) throw_published(publications.front());
  }
  unmount_target(staging_path);
  if (const auto attachment = agent.find_attachment(name))
    mapping::disconnect_attachment(*attachment);
  // Without an attachment, this releases the lease of an interrupted call.
  find_object([&] {
    agent.detach_volume(name, /*force=*/false);
    logging::log_info("unstaged a volume", {{"volume", name}});
    return true;
  });
  return {};
}

void publish_raw_device(const Device& device, const path& target, bool is_read_only,
                        const std::vector<Mount>& publications) {
  // A read-only mount does not prevent writes to a device, and the device has only one flag.
  for (const Mount& publication : publications) {
    if (publication.is_read_only != is_read_only || !publication.is_raw_device)
      throw_published(publication, ", with another access type or read-only flag");
  }
  int flag = is_read_only;
  device.send_control(BLKROSET, &flag);
  if (mknod(target.c_str(), S_IFREG | 0600, 0) != 0 && errno != EEXIST)
    reactor::throw_system_error("create", target.native());
  bind_mount(device.node_path, target, is_read_only);
}

v1::Empty publish_volume(const AgentClient& agent, const v1::NodePublishVolumeRequest& request) {
  const path target = require_field("target_path", request.target_path());
  const v1::VolumeCapability& capability = request.volume_capability();
  validate_capability(capability);
  const path staging_path = request.staging_target_path();
  const std::optional<Device> device = find_device(agent, request.volume_id());
  if (staging_path.empty() || !device ||
      (capability.has_mount() &&
       find_mount(staging_path).value_or(Mount{}).device_number != device->number)) {
    throw CallError(CallCode::kFailedPrecondition,
                    fmt::format("volume \"{}\" is not staged at staging_target_path=\"{}\"",
                                request.volume_id(), staging_path.native()));
  }
  const bool is_target_read_only = request.readonly() || is_read_only(capability);
  if (is_mounted(*device, target, capability, is_target_read_only)) return {};
  const std::vector<Mount> publications = list_publications(*device, staging_path);
  if (!publications.empty() &&
      capability.access_mode().mode() != AccessMode::SINGLE_NODE_MULTI_WRITER)
    throw_published(publications.front(), ", and its access mode allows one target");
  if (capability.has_block()) {
    publish_raw_device(*device, target, is_target_read_only, publications);
  } else {
    create_directory(target);
    bind_mount(staging_path, target, is_target_read_only);
  }
  return {};
}

v1::Empty unpublish_volume(const v1::NodeUnpublishVolumeRequest& request) {
  const path target = require_field("target_path", request.target_path());
  unmount_target(target);
  remove(target);
  return {};
}

v1::NodeGetVolumeStatsResponse get_statistics(const AgentClient& agent,
                                              const v1::NodeGetVolumeStatsRequest& request) {
  const auto [device, mount] =
      get_mounted_volume(agent, request.volume_id(), request.volume_path());
  v1::NodeGetVolumeStatsResponse response;
  v1::VolumeUsage& bytes = *response.add_usage();
  bytes.set_unit(v1::VolumeUsage::BYTES);
  if (mount.is_raw_device) {
    bytes.set_total(device.get_size());
    return response;
  }
  struct statvfs status {};
  if (statvfs(mount.target.c_str(), &status) != 0)
    reactor::throw_system_error("read the statistics of", mount.target.native());
  bytes.set_total(status.f_blocks * status.f_frsize);
  bytes.set_available(status.f_bavail * status.f_frsize);
  bytes.set_used((status.f_blocks - status.f_bfree) * status.f_frsize);
  v1::VolumeUsage& inodes = *response.add_usage();
  inodes.set_unit(v1::VolumeUsage::INODES);
  inodes.set_total(status.f_files);
  inodes.set_available(status.f_favail);
  inodes.set_used(status.f_files - status.f_ffree);
  return response;
}

v1::NodeExpandVolumeResponse expand_volume(const AgentClient& agent,
                                           const v1::NodeExpandVolumeRequest& request) {
  const auto [device, mount] =
      get_mounted_volume(agent, request.volume_id(), request.volume_path());
  const std::int64_t required_bytes = request.capacity_range().required_bytes();
  const TimePoint deadline = BootClock::now() + kGrowthTimeout;
  while (std::cmp_less(device.get_size(), required_bytes)) {
    if (BootClock::now() >= deadline) {
      throw CallError(CallCode::kUnavailable,
                      fmt::format("{} still has {} bytes; expected {}", device.node_path.native(),
                                  device.get_size(), required_bytes));
    }
    std::this_thread::sleep_for(kGrowthPollInterval);
  }
  v1::NodeExpandVolumeResponse response;
  response.set_capacity_bytes(device.get_size());
  if (mount.is_raw_device) return response;
  // volume_path may be read-only, unlike the staged mount.
  const std::vector<Mount> mounts = list_mounts(device.number);
  const auto writable = std::ranges::find(mounts, false, &Mount::is_read_only);
  if (writable == mounts.end())
    throw CallError(CallCode::kFailedPrecondition, "a read-only file system cannot grow");
  grow_file_system(device.node_path, writable->target, mount.type);
  return response;
}

v1::NodeGetInfoResponse get_node_info(api::ControlClient& client) {
  const api::TokenInfo token = client.get_own_token();
  if (!token.host_name) {
    throw CallError(
        CallCode::kFailedPrecondition,
        fmt::format("token \"{}\" is not limited to one host; give the node plugin that "
                    "of `keel token create NAME --host HOST`",
                    token.name));
  }
  v1::NodeGetInfoResponse response;
  response.set_node_id(*token.host_name);
  return response;
}

}  // namespace

void add_node_service(Methods& methods, api::ControlClient& client,
                      const config::ClientConfig& config) {
  const auto bind = [agent = agent::make_agent_client(config)](auto function) {
    return std::bind_front(function, agent);
  };
  methods.add_method<v1::Empty>("Node/NodeGetInfo",
                                [&](const v1::Empty&) { return get_node_info(client); });
  methods.add_volume_method<v1::NodeStageVolumeRequest>("Node/NodeStageVolume", bind(stage_volume));
  methods.add_volume_method<v1::NodeUnstageVolumeRequest>("Node/NodeUnstageVolume",
                                                          bind(unstage_volume));
  methods.add_volume_method<v1::NodePublishVolumeRequest>("Node/NodePublishVolume",
                                                          bind(publish_volume));
  methods.add_volume_method<v1::NodeUnpublishVolumeRequest>("Node/NodeUnpublishVolume",
                                                            unpublish_volume);
  methods.add_volume_method<v1::NodeExpandVolumeRequest>("Node/NodeExpandVolume",
                                                         bind(expand_volume));
  methods.add_method<v1::NodeGetVolumeStatsRequest>("Node/NodeGetVolumeStats",
                                                    bind(get_statistics));
}

}  // namespace keel::csi
