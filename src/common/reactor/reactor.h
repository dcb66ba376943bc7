#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

#include "common/io/network.h"
#include "common/io/poller.h"
#include "common/reactor/epoll.h"
#include "common/reactor/spin_policy.h"

namespace keel::reactor {

struct ReactorOptions {
  // Never blocks while the thread has a CPU to itself. Set it for pinned threads only.
  bool is_spinning = false;
  // A reactor without is_spinning blocks once it has found no work for this long.
  Duration idle_spin = 20us;
};

struct TcpListener {
  std::unique_ptr<io::Listener> listener;
  Endpoint endpoint;  // The port is the kernel's choice if 0 was requested.
};

// The event loop of one thread. Each iteration delivers socket readiness, runs posted tasks, and
// polls every Poller in the order of registration, each with a fresh time.
//
// post, call, wake and stop are thread-safe. Everything else, including the sockets, listeners and
// watches, belongs to the thread that runs the loop, or to any one thread while it does not run.
// The reactor must outlive those objects. System call failures throw Error.
class Reactor final : public io::Network {
 public:
  using Task = absl::AnyInvocable<void()>;

  explicit Reactor(const ReactorOptions& options = {});
  ~Reactor() override;

  // A task or Poller::poll may add and remove pollers.
  void add_poller(io::Poller& poller);
  void remove_poller(io::Poller& poller);

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override;
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override;
  TcpListener listen_tcp(const Endpoint& endpoint);

  // Moves a connection between reactors: release it on its thread, and adopt it on the other one.
  // `socket` must come from a Reactor; `descriptor` must be a non-blocking stream socket.
  static FileDescriptor release_socket(std::unique_ptr<io::Socket> socket);
  std::unique_ptr<io::Socket> adopt_socket(FileDescriptor descriptor);
  // `descriptor` must be a non-blocking listening socket.
  std::unique_ptr<io::Listener> adopt_listener(FileDescriptor descriptor);

  // Keeps the loop from blocking while `descriptor` is readable, and calls observer->on_readable()
  // if there is an observer. Destroy the result before closing `descriptor`.
  [[nodiscard]] std::unique_ptr<Watch> watch_descriptor(int descriptor,
                                                        io::SocketObserver* observer = nullptr);

  Epoll& get_epoll() { return epoll_; }

  // Runs one iteration and returns whether it found work. If the reactor is idle, it first blocks
  // until an event, a Poller's deadline or `max_wait`. A `max_wait` of zero never blocks.
  bool run_once(Duration max_wait);
  // Returns whether the next iteration blocks unless a Poller has a deadline.
  bool may_block() const { return spin_policy_.may_block(); }
  // Runs iterations until stop() is called, then the tasks that were posted before that call.
  void run_until_stopped();
  void stop();

  // Has the loop run `task`, in the order of posting. Tasks that never ran are destroyed with the
  // reactor.
  void post(Task task);
  // Posts `function`. The future receives its result or its exception.
  template <typename Function>
  auto call(Function function) {
    std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
    auto future = task.get_future();
    post(std::move(task));
    return future;
  }
  // Causes an iteration that sees what the caller did before. While the loop is not blocked, it
  // makes no system call.
  void wake();

 private:
  bool wait_for_events(Duration max_wait);
  Duration get_wait_time(Duration max_wait) const;
  bool run_tasks();
  bool run_pollers(TimePoint now);

  Epoll epoll_;
  SpinPolicy spin_policy_;
  std::vector<io::Poller*> pollers_;  // A removed entry is null until the end of the iteration.
  bool has_removed_poller_ = false;
  TimePoint iteration_time_;

  // Shared with other threads.
  enum class WakeState : std::uint8_t { kRunning, kBlocked, kWoken };
  alignas(64) std::atomic<WakeState> wake_state_{WakeState::kRunning};
  std::atomic<bool> has_tasks_{false};
  std::atomic<bool> is_stop_requested_{false};
  FileDescriptor wake_descriptor_;
  Watch wake_watch_;
  std::mutex tasks_mutex_;
  std::vector<Task> posted_tasks_;
};

}  // namespace keel::reactor
