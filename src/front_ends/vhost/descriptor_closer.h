#pragma once

#include <memory>
#include <vector>

#include "common/reactor/file_descriptor.h"
#include "front_ends/vhost/shared_memory.h"

namespace keel::vhost {

// Closes the descriptors of one export's front ends, which can make a close block without a time
// limit. That includes the close of a socket with unread descriptors. Each call gets a thread, so
// it delays neither the core nor another export.
class DescriptorCloser {
 public:
  static constexpr std::size_t kCloseCountMax = 8;

  // `unmapper` must outlive the closer.
  explicit DescriptorCloser(Unmapper& unmapper) : unmapper_(unmapper) {}

  // Ends `connection` at once. The caller must have no other reference to any of the files.
  void start_closing(reactor::FileDescriptor connection,
                     std::vector<reactor::FileDescriptor> descriptors = {});
  // Whether kCloseCountMax calls are incomplete. The export must then accept no connection.
  bool is_full() const { return std::cmp_greater(token_.use_count(), kCloseCountMax); }

 private:
  Unmapper& unmapper_;
  const std::shared_ptr<int> token_ = std::make_shared<int>();  // Each thread has a copy.
};

}  // namespace keel::vhost
