#pragma once

namespace keel::reactor {

// Faults in the memory that the calling thread's pools will grow into, and has the process keep
// freed memory. A pool grows when a tenant's queue does, and each page fault would then stall the
// other tenants of the core: see journal/priority-path.md.
void prefault_heap();

// Makes all threads that start later share a few malloc arenas. Each arena retains its peak size,
// and by default a process has eight for each CPU: see journal/controller-scale.md.
void limit_heap_arenas();

}  // namespace keel::reactor
