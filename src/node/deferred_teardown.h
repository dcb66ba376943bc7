#pragma once

namespace keel::node {

// Makes the sockets of this process close as soon as it is killed or crashes, so that its clients
// fail over at once.
//
// Linux frees an exiting process's address space before it closes its files, which takes longer the
// more memory is mapped. This function starts a child process, "keel-teardown", that shares the
// address space and nothing else, and exits after its parent. The kernel then frees the memory in
// the child's exit. journal/failover-targets.md has the gain.
//
// Call it once. Throws Error.
void defer_address_space_teardown();

}  // namespace keel::node
