#include "front_ends/vhost/fault_guard.h"

#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <set>

namespace keel::vhost {
namespace {

void handle_fault(int signal_number, siginfo_t* info, void* context);

struct Registry {
  Registry() {
    struct sigaction action {};
    action.sa_sigaction = handle_fault;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action);
  }

  // The handler may lock it, because its owner accesses no mapping, and so cannot fault.
  std::mutex mutex;
  std::set<FaultGuard*> guards;
  struct sigaction previous_action {};
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

void handle_fault(int signal_number, siginfo_t* info, void* /*context*/) {
  Registry& registry = get_registry();
  const bool is_fault = info->si_code > 0;  // Otherwise a process has sent the signal.
  if (is_fault) {
    const std::lock_guard lock(registry.mutex);
    const auto replace_page = [&](FaultGuard* guard) { return guard->replace_page(info->si_addr); };
    if (std::ranges::any_of(registry.guards, replace_page)) return;
  }
  // A fault repeats when the handler returns.
  sigaction(signal_number, &registry.previous_action, nullptr);
  if (!is_fault) raise(signal_number);
}

}  // namespace

FaultGuard::FaultGuard(MutableBytes mapping, std::size_t page_bytes)
    : mapping_(mapping), page_bytes_(page_bytes) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().guards.insert(this);
}

FaultGuard::~FaultGuard() {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().guards.erase(this);
}

bool FaultGuard::replace_page(const void* address) {
  const std::size_t offset_bytes =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(mapping_.data());
  if (offset_bytes >= mapping_.size()) return false;
  has_faulted_ = true;
  return mmap(&mapping_[offset_bytes - offset_bytes % page_bytes_], page_bytes_,
              PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1,
              0) != MAP_FAILED;
}

}  // namespace keel::vhost
