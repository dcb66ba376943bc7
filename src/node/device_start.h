#pragma once

namespace keel::node {

// What the first 1 MiB of a file or block device holds. Without any of these, it is blank.
struct DeviceStart {
  bool has_store = false;  // It may be damaged.
  // Another program has written to the device, also if the remains of a store are still there.
  bool has_foreign_data = false;
  int read_error = 0;  // An errno value, if a block is unreadable.
};

DeviceStart inspect_device_start(int descriptor);

}  // namespace keel::node
