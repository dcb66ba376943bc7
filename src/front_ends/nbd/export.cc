#include "front_ends/nbd/export.h"

#include <algorithm>
#include <utility>

#include "common/base/assert.h"

namespace keel::nbd {
namespace {

// The CPU time of a connection's setup and teardown, in the unit of a slice.
constexpr std::size_t kAcceptCostBytes = 32 << 10;

}  // namespace

Export::Export(exports::Server& server, std::string name, exports::Volume& volume,
               std::unique_ptr<io::Listener> listener)
    : context_{.server = server, .task = *this, .name = std::move(name), .volume = volume} {
  KEEL_ASSERT(context_.name.size() <= kStringBytesMax);
  acceptors_.emplace_back(context_, std::move(listener), volume.is_read_only());
}

void Export::add_read_only_listener(std::unique_ptr<io::Listener> listener) {
  acceptors_.emplace_back(context_, std::move(listener), /*is_read_only=*/true);
}

void Export::set_qos(const qos::Settings& settings, Duration p99_budget) {
  exports::VolumeExport::set_qos(settings, p99_budget);
  context_.reply_gate.set_settings(settings);
  context_.server.schedule(*this);  // The retry delay of deferred commands is from the old caps.
}

void Export::close() {
  acceptors_.clear();
  for (Connection& connection : connections_) connection.close();
}

void Export::on_volume_change() {
  for (Connection& connection : connections_) connection.resume_handshake();
}

std::size_t Export::run_slice(std::size_t slice_bytes) {
  std::size_t accept_cost = 0;
  for (Acceptor& acceptor : acceptors_) {
    if (!std::exchange(acceptor.is_ready, false)) continue;
    accept_connection(acceptor);
    accept_cost += kAcceptCostBytes;
  }
  // A completion wakes its connection and so schedules this task, and may have ended a busy period.
  context_.flow_control.retry_deferred_commands();

  std::size_t cost = 0;
  while (cost < slice_bytes && !context_.ready_connections.empty()) {
    Connection& connection = take_front(context_.ready_connections);
    cost += connection.serve(slice_bytes);
    if (connection.is_finished()) remove_connection(connection);
  }
  if (!context_.ready_connections.empty()) context_.server.schedule(*this);
  return accept_cost + cost;
}

// After close(), no client may see the end of a connection while a write of another can take
// effect.
void Export::remove_connection(const Connection& connection) {
  if (!acceptors_.empty()) {
    connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  } else if (std::ranges::all_of(connections_, &Connection::is_finished)) {
    connections_.clear();
  }
}

// Each listener has its own limit, so that readers cannot keep the writer from reconnecting.
void Export::accept_connection(const Acceptor& acceptor) {
  std::unique_ptr<io::Socket> socket = acceptor.listener->accept();
  const std::size_t connection_count =
      std::ranges::count(connections_, acceptor.is_read_only, &Connection::is_read_only);
  if (socket != nullptr &&
      connection_count < context_.server.get_options().export_connection_count_max) {
    connections_.emplace_back(context_, std::move(socket), acceptor.is_read_only);
  }
}

Export::Acceptor::Acceptor(ExportContext& context, std::unique_ptr<io::Listener> listener,
                           bool is_read_only)
    : context(context), listener(std::move(listener)), is_read_only(is_read_only) {
  this->listener->set_observer(*this);
}

void Export::Acceptor::on_readable() {
  is_ready = true;
  context.server.schedule(context.task);
}

}  // namespace keel::nbd
