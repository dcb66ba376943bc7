#include "common/reactor/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include "common/reactor/file_descriptor.h"

namespace keel::reactor {

void enter_network_namespace(const std::filesystem::path& path) {
  const FileDescriptor descriptor{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!descriptor.is_valid() || setns(descriptor.get(), CLONE_NEWNET) != 0)
    throw_system_error("enter the network namespace", path.native());
}

}  // namespace keel::reactor
