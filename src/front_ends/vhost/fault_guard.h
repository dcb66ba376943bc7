#pragma once

#include <atomic>

#include "common/base/bytes.h"

namespace keel::vhost {

// Keeps a SIGBUS in a mapping from ending the process. The owner of shared memory causes one if it
// frees a huge page that the kernel cannot replace. The page becomes private memory with zeros, so
// the mapping must not be relied on afterwards.
class FaultGuard {
 public:
  // `mapping` consists of pages of `page_bytes`, and must stay mapped until the destruction.
  FaultGuard(MutableBytes mapping, std::size_t page_bytes);
  FaultGuard(const FaultGuard&) = delete;
  ~FaultGuard();

  bool has_faulted() const { return has_faulted_; }
  // For the signal handler. Returns false if `address` is outside the mapping, or on an error.
  bool replace_page(const void* address);

 private:
  const MutableBytes mapping_;
  const std::size_t page_bytes_;
  std::atomic<bool> has_faulted_{false};
};

}  // namespace keel::vhost
