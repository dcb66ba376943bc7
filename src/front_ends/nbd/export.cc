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
    : context_{.server = server, .task = *this, .name = std::move(name), .volume = volume},
      listener_(std::move(listener)) {
  KEEL_ASSERT(context_.name.size() <= kStringBytesMax);
  listener_->set_observer(*this);
}

void Export::set_qos(const qos::Settings& settings, Duration p99_budget) {
  exports::VolumeExport::set_qos(settings, p99_budget);
  context_.reply_gate.set_settings(settings);
  context_.server.schedule(*this);  // The retry delay of deferred commands is from the old caps.
}

void Export::close() {
  listener_.reset();
  is_listener_ready_ = false;
  for (Connection& connection : connections_) connection.close();
}

void Export::on_volume_change() {
  for (Connection& connection : connections_) connection.resume_handshake();
}

std::size_t Export::run_slice(std::size_t slice_bytes) {
  const std::size_t accept_cost = is_listener_ready_ ? kAcceptCostBytes : 0;
  if (is_listener_ready_) accept_connection();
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
  if (listener_ != nullptr) {
    connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  } else if (std::ranges::all_of(connections_, &Connection::is_finished)) {
    connections_.clear();
  }
}

void Export::on_readable() {
  is_listener_ready_ = true;
  context_.server.schedule(*this);
}

void Export::accept_connection() {
  is_listener_ready_ = false;
  std::unique_ptr<io::Socket> socket = listener_->accept();
  const std::size_t count_max = context_.server.get_options().export_connection_count_max;
  if (socket != nullptr && connections_.size() < count_max) {
    connections_.emplace_back(context_, std::move(socket));
  }
}

}  // namespace keel::nbd
