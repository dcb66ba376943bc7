#include "front_ends/agent/nvme/routed_export.h"

#include "front_ends/nvme/address.h"

namespace keel::agent {

RoutedNvmeExport::RoutedNvmeExport(Core& core, NvmeGateway& gateway,
                                   const std::filesystem::path& history_path,
                                   const std::string& secret_nqn, std::string serial_number,
                                   exports::Volume& volume)
    : nvme::Export(core.get_server(), nvme::get_public_nqn(secret_nqn), std::move(serial_number),
                   volume),
      gateway_(gateway),
      public_nqn_(nvme::get_public_nqn(secret_nqn)) {
  const auto take_connection = [&reactor = core.get_reactor(), weak_self = std::weak_ptr{self_}](
                                   reactor::FileDescriptor socket, nvme::ConnectRequest request) {
    reactor.post(
        [&reactor, weak_self, socket = std::move(socket), request = std::move(request)]() mutable {
          if (const auto self = weak_self.lock())
            (*self)->add_connection(reactor.adopt_socket(std::move(socket)), std::move(request));
        });
  };
  gateway.add_target(public_nqn_, {history_path, take_connection});
}

}  // namespace keel::agent
