#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "front_ends/agent/core.h"
#include "front_ends/agent/nvme/gateway.h"
#include "front_ends/nvme/export.h"

namespace keel::agent {

// An NVMe export that gets its connections from the gateway. Only the thread of `core` may
// construct, use and destroy it.
class RoutedNvmeExport final : public nvme::Export {
 public:
  // All references must outlive the export.
  RoutedNvmeExport(Core& core, NvmeGateway& gateway, const std::filesystem::path& history_path,
                   const std::string& secret_nqn, std::string serial_number,
                   exports::Volume& volume);
  ~RoutedNvmeExport() override { gateway_.remove_target(public_nqn_); }

 private:
  NvmeGateway& gateway_;
  const std::string public_nqn_;
  // The gateway's tasks have weak references to it.
  const std::shared_ptr<RoutedNvmeExport*> self_ = std::make_shared<RoutedNvmeExport*>(this);
};

}  // namespace keel::agent
