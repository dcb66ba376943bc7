#pragma once

#include <memory>
#include <thread>

#include "common/base/bytes.h"
#include "common/reactor/reactor.h"
#include "front_ends/vhost/fault_guard.h"
#include "front_ends/vhost/protocol.h"

namespace keel::vhost {

// Returns a file of zeros in memory, whose size is sealed. Throws Error.
reactor::FileDescriptor create_memory_file(const char* name, std::size_t size_bytes);
// Throws Error unless `file` is in memory, and sealed against shrinking.
void check_memory_file(const reactor::FileDescriptor& file);

// A thread that removes mappings. Dropping the page tables of a guest's memory, and the memory
// itself if the guest has exited, takes too long for a polling core.
class Unmapper {
 public:
  Unmapper();
  // Completes the removals that were started.
  ~Unmapper() { reactor_.stop(); }

  // Both are thread-safe.
  void start_removal(MutableBytes mapping);
  void post_task(reactor::Reactor::Task task) { reactor_.post(std::move(task)); }

 private:
  reactor::Reactor reactor_;
  std::jthread thread_;
};

// A shared, writable mapping of a part of a file, or of nothing.
class Mapping {
 public:
  Mapping() = default;
  // Throws Error unless `file` contains `range` and is sealed against shrinking, because an access
  // beyond the end of a file raises SIGBUS. Without an `unmapper`, the destructor unmaps.
  Mapping(const reactor::FileDescriptor& file, FileRange range, Unmapper* unmapper = nullptr);

  MutableBytes get_bytes() const { return bytes_; }
  // See FaultGuard.
  bool has_faulted() const { return guard_ != nullptr && guard_->has_faulted(); }

 private:
  std::shared_ptr<FaultGuard> guard_;  // Its deleter also removes the mapping.
  MutableBytes bytes_;
};

}  // namespace keel::vhost
