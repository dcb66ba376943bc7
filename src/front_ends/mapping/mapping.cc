#include "front_ends/mapping/mapping.h"

namespace keel::mapping {

DevicePaths connect_attachment(const agent::AttachmentInfo& attachment, bool is_forced) {
  const nvme::Address address = nvme::parse_uri(attachment.uri);
  const std::string public_nqn = nvme::get_public_nqn(address.nqn);
  bool is_connected = false;
  for (const KernelController& controller : list_kernel_controllers()) {
    if (controller.public_nqn == public_nqn) {
      is_connected = true;
    } else if (controller.serial_number == attachment.serial_number) {
      delete_controller(controller);  // Its attachment has ended, so it can never reconnect.
    }
  }
  if (!is_connected && attachment.connection_count > 0 && !is_forced) {
    throw Error(StatusCode::kConflict,
                "another NVMe host is connected to the volume through this agent; disconnect it, "
                "or use --force to replace it");
  }
  if (!is_connected) connect_controller(address);
  if (const KernelController controller = wait_for_connection(public_nqn); is_fenced(controller)) {
    if (!is_connected) delete_controller(controller);
    throw Error(StatusCode::kConflict,
                "another NVMe host has replaced this one in the volume's attachment; run `keel "
                "volume detach --force`, and map it again");
  }
  return wait_for_device(public_nqn, attachment.serial_number);
}

std::optional<std::filesystem::path> find_mapped_device(const agent::AttachmentInfo& attachment) {
  if (!nvme::is_nvme_uri(attachment.uri)) return std::nullopt;
  return find_block_device(nvme::parse_uri(attachment.uri).nqn);
}

void disconnect_attachment(const agent::AttachmentInfo& attachment) {
  if (!nvme::is_nvme_uri(attachment.uri)) {
    throw Error(StatusCode::kConflict,
                "the volume is attached without --nvme, and not mapped; use `keel volume detach`");
  }
  for (const KernelController& controller : list_kernel_controllers()) {
    if (controller.serial_number != attachment.serial_number) continue;
    const std::optional<std::filesystem::path> device = find_block_device(controller.public_nqn);
    const reactor::FileDescriptor claim =
        device ? claim_device(*device) : reactor::FileDescriptor{};
    delete_controller(controller);
  }
}

}  // namespace keel::mapping
