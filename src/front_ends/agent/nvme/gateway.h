#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "common/base/intrusive_list.h"
#include "common/reactor/reactor.h"
#include "front_ends/nvme/handshake.h"

namespace keel::agent {

// The agent's NVMe/TCP port. Its thread runs each connection's handshake, checks the secret and the
// host, and then passes the socket to the export's core. So a peer without a secret costs the
// polling cores nothing. All methods are thread-safe.
class NvmeGateway final : private io::Poller, private io::SocketObserver {
 public:
  // Beyond this many connections in the handshake, a new one displaces the oldest. Linux opens all
  // of a controller's I/O queues before it connects the first.
  static constexpr std::size_t kHandshakeCountMax = 16384;
  static constexpr Duration kHandshakeTimeout = 60s;

  struct Target {
    std::filesystem::path history_path;  // See admit_nvme_host.
    // Called on the gateway's thread, and never after remove_target.
    std::function<void(reactor::FileDescriptor, nvme::ConnectRequest)> take_connection;
  };

  // It neither listens nor has a thread yet.
  explicit NvmeGateway(const Endpoint& endpoint) : endpoint_(endpoint) {}
  ~NvmeGateway() override { stop(); }

  const Endpoint& get_endpoint() const { return endpoint_; }

  // A refusal makes Linux give up a controller, so all targets must be present from this call until
  // stop(). Does nothing if it listens already or has stopped. Throws Error.
  void listen();
  void stop();

  // Neither waits for a file or a socket.
  void add_target(const std::string& public_nqn, Target target);
  void remove_target(const std::string& public_nqn);

 private:
  struct Connection final : io::SocketObserver {
    Connection(NvmeGateway& owner, std::unique_ptr<io::Socket> stream, TimePoint now);
    void on_readable() override { link_once(gateway.ready_connections_, node); }

    struct Node : ListNode<> {
      std::list<Connection>::iterator position;
    };

    NvmeGateway& gateway;
    std::unique_ptr<io::Socket> socket;
    TimePoint deadline;
    nvme::Handshake handshake;
    Node node;
  };

  void on_readable() override { has_new_connection_ = true; }
  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  void accept_connection(TimePoint now);
  // Throws Error if `connection` is that of another user of this host.
  void check_peer(const reactor::FileDescriptor& connection) const;
  void route_connection(Connection& connection);
  // Logs at most one line for each kWarningInterval.
  void log_warning(const char* message, std::string_view reason);
  void log_refusal(std::string_view reason) { log_warning("refused an NVMe connection", reason); }

  const Endpoint endpoint_;
  std::mutex targets_mutex_;
  std::map<std::string, Target> targets_;

  std::mutex thread_mutex_;  // For listen() and stop().
  bool is_stopped_ = false;
  // These belong to thread_ while it runs.
  std::unique_ptr<reactor::Reactor> reactor_;
  std::unique_ptr<io::Listener> listener_;
  bool has_new_connection_ = false;
  IntrusiveList<Connection::Node> ready_connections_;
  std::list<Connection> connections_;  // The oldest first.
  TimePoint next_warning_time_;
  std::jthread thread_;
};

}  // namespace keel::agent
