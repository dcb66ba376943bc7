#include "common/reactor/reactor.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>

#include "common/reactor/busy_time.h"
#include "common/reactor/socket.h"
#include "common/reactor/socket_setup.h"
#include "common/reactor/udp_port.h"

namespace keel::reactor {
namespace {

constexpr rlim_t kDescriptorTableSize = 65'536;

struct ThreadLoad {
  Duration busy_time{};
  bool has_worked = false;  // In the previous iteration.
};
thread_local ThreadLoad thread_load;

// Linux doubles the table when it is full, and in a process with threads that call waits about 30
// ms for a grace period. It must not be the accept or the connect of a polling thread.
void grow_descriptor_table(const FileDescriptor& descriptor) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const FileDescriptor highest{
      fcntl(descriptor.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kDescriptorTableSize) - 1)};
}

}  // namespace

Duration get_thread_busy_time() { return thread_load.busy_time; }

Reactor::Reactor(const ReactorOptions& options)
    : spin_policy_(options.is_spinning, options.idle_spin),
      wake_descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      wake_watch_(epoll_, wake_descriptor_.get(), [this](std::uint32_t) {
        eventfd_t count = 0;
        eventfd_read(wake_descriptor_.get(), &count);
      }) {
  if (!wake_descriptor_.is_valid() || !wake_watch_.set_events(EPOLLIN)) {
    throw_system_error("create", "an eventfd");
  }
  grow_descriptor_table(wake_descriptor_);
}

Reactor::~Reactor() = default;

void Reactor::add_poller(io::Poller& poller) { pollers_.push_back(&poller); }

void Reactor::remove_poller(io::Poller& poller) {
  std::ranges::replace(pollers_, &poller, nullptr);
  has_removed_poller_ = true;
}

std::unique_ptr<io::Socket> Reactor::connect(const Endpoint& endpoint) {
  return adopt_socket(start_tcp_connection(endpoint));
}

std::unique_ptr<io::PacketPort> Reactor::open_packet_port(const Endpoint& endpoint) {
  return open_udp_port(epoll_, endpoint, /*is_server=*/false);
}

TcpListener Reactor::listen_tcp(const Endpoint& endpoint) {
  FileDescriptor descriptor = open_tcp_listener(endpoint);
  const Endpoint bound_endpoint{endpoint.address, get_local_port(descriptor)};
  return {adopt_listener(std::move(descriptor)), bound_endpoint};
}

FileDescriptor Reactor::release_socket(std::unique_ptr<io::Socket> socket) {
  return dynamic_cast<StreamSocket&>(*socket).release_descriptor();
}

std::unique_ptr<io::Socket> Reactor::adopt_socket(FileDescriptor descriptor) {
  return std::make_unique<StreamSocket>(epoll_, std::move(descriptor));
}

std::unique_ptr<io::Listener> Reactor::adopt_listener(FileDescriptor descriptor) {
  return std::make_unique<StreamListener>(epoll_, std::move(descriptor));
}

std::unique_ptr<Watch> Reactor::watch_descriptor(int descriptor, io::SocketObserver* observer) {
  auto watch = std::make_unique<Watch>(epoll_, descriptor, [observer](std::uint32_t) {
    if (observer != nullptr) observer->on_readable();
  });
  if (!watch->set_events(EPOLLIN)) throw_system_error("watch", "a file descriptor");
  return watch;
}

bool Reactor::run_once(Duration max_wait) {
  bool has_worked = wait_for_events(max_wait);
  has_worked |= run_tasks();
  const TimePoint previous_time = std::exchange(iteration_time_, BootClock::now());
  // An iteration that follows one with work never blocks.
  ThreadLoad& load = thread_load;
  if (load.has_worked && previous_time != TimePoint{})
    load.busy_time += iteration_time_ - previous_time;
  has_worked |= run_pollers(iteration_time_);
  load.has_worked = has_worked;
  spin_policy_.record_iteration(iteration_time_, has_worked);
  return has_worked;
}

void Reactor::run_until_stopped() {
  while (!is_stop_requested_.load(std::memory_order_acquire)) run_once(Duration::max());
  is_stop_requested_ = false;
  run_tasks();
}

void Reactor::stop() {
  is_stop_requested_ = true;
  wake();
}

void Reactor::post(Task task) {
  {
    const std::lock_guard lock(tasks_mutex_);
    posted_tasks_.push_back(std::move(task));
    has_tasks_ = true;
  }
  wake();
}

void Reactor::wake() {
  if (wake_state_.exchange(WakeState::kWoken) == WakeState::kBlocked) {
    eventfd_write(wake_descriptor_.get(), 1);
  }
}

bool Reactor::wait_for_events(Duration max_wait) {
  const Duration wait_time = get_wait_time(max_wait);
  if (wait_time == Duration::zero()) {
    epoll_.wait(wait_time, iteration_time_);
  } else {
    // A wake() before this exchange prevents the wait, and one after it writes to the eventfd.
    const bool is_woken = wake_state_.exchange(WakeState::kBlocked) == WakeState::kWoken;
    epoll_.wait(is_woken ? Duration::zero() : wait_time, iteration_time_);
    // An exchange, not a store: it must acquire what the waker did before wake().
    wake_state_.exchange(WakeState::kRunning);
  }
  return epoll_.dispatch();
}

Duration Reactor::get_wait_time(Duration max_wait) const {
  if (max_wait <= Duration::zero() || !spin_policy_.may_block()) return Duration::zero();
  TimePoint deadline = epoll_.get_next_deadline();
  for (const io::Poller* poller : pollers_) {
    if (poller != nullptr) deadline = std::min(deadline, poller->get_next_deadline());
  }
  if (deadline == kNever) return max_wait;
  return std::clamp(deadline - BootClock::now(), Duration::zero(), max_wait);
}

bool Reactor::run_tasks() {
  if (!has_tasks_.load(std::memory_order_acquire)) return false;
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(tasks_mutex_);
    tasks.swap(posted_tasks_);
    has_tasks_ = false;
  }
  for (Task& task : tasks) task();
  return true;
}

bool Reactor::run_pollers(TimePoint now) {
  bool has_worked = false;
  // The loop uses an index, because a poller may add another poller.
  for (std::size_t index = 0; index < pollers_.size(); ++index) {
    if (index > 0) now = BootClock::now();
    if (pollers_[index] != nullptr) has_worked |= pollers_[index]->poll(now);
  }
  if (std::exchange(has_removed_poller_, false)) std::erase(pollers_, nullptr);
  return has_worked;
}

}  // namespace keel::reactor
