#pragma once

#include <memory>

#include "common/io/device.h"
#include "common/reactor/reactor.h"
#include "data_plane/media/backing_file.h"

namespace keel::media {

// Opens a device on a mapped file, which must be on tmpfs. Its data survives the process, but not
// the machine. No request causes a page fault. `reactor` is woken when the device grows, and must
// outlive it. Throws Error.
std::unique_ptr<io::Device> open_ram_device(reactor::Reactor& reactor,
                                            const DeviceOptions& options);

}  // namespace keel::media
