#pragma once

#include <memory>

#include "common/io/device.h"
#include "common/reactor/reactor.h"
#include "data_plane/media/backing_file.h"

namespace keel::media {

// Opens a device on a block device, or on a file that grows by prewriting. Requests go through
// io_uring with O_DIRECT, and a write completes once it is synced. Only the thread of `reactor`
// may open and use it, and the reactor must outlive it. Its destructor waits for the requests that
// the kernel has, without completing them. Throws Error.
std::unique_ptr<io::Device> open_file_device(reactor::Reactor& reactor,
                                             const DeviceOptions& options);

}  // namespace keel::media
