#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/reactor/file_descriptor.h"

// Bytes with file descriptors on a Unix socket. The functions never block, and return the result of
// their system call.

namespace keel::vhost {

inline constexpr std::size_t kTransferDescriptorCountMax = 253;  // Linux's SCM_MAX_FD.

ssize_t send_with_descriptors(int socket, Bytes source, std::span<const int> descriptors);
// Appends to `descriptors`.
ssize_t receive_with_descriptors(int socket, MutableBytes destination,
                                 std::vector<reactor::FileDescriptor>& descriptors);

}  // namespace keel::vhost
