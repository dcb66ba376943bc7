#include "front_ends/nvme/export.h"

#include <utility>

namespace keel::nvme {
namespace {

// The CPU time of a connection's setup and teardown, in the unit of a slice.
constexpr std::size_t kAcceptCostBytes = 32 << 10;
constexpr std::uint16_t kControllerIdMax = 0xffef;

}  // namespace

// So no command has to be split when other exports keep the shared memory.
static_assert(kDataBytesMax <= exports::MemoryBudget::kPrivateBytes);

Export::Export(exports::Server& server, std::string public_nqn, std::string serial_number,
               exports::Volume& volume)
    : context_{.server = server,
               .task = *this,
               .volume = volume,
               .subsystem = {std::move(public_nqn), std::move(serial_number),
                             volume.get_size_bytes(), volume.is_read_only()},
               .close_io_queues = [this] { close_queues(1); }} {}

void Export::add_connection(std::unique_ptr<io::Socket> socket, ConnectRequest request) {
  if (is_closed_) return;
  // Also if the connection is refused below, because its host may have replaced the previous one.
  if (request.queue_id == 0) {
    close_queues(0);
    new_connections_.clear();
  }
  if (get_connection_count() >= context_.server.get_options().export_connection_count_max)
    return refuse_connect(*socket, request, 0, CommandStatus::kControllerBusy);
  new_connections_.push_back({std::move(socket), std::move(request)});
  context_.server.schedule(*this);
}

void Export::set_qos(const qos::Settings& settings, Duration p99_budget) {
  exports::VolumeExport::set_qos(settings, p99_budget);
  context_.reply_gate.set_settings(settings);
  context_.server.schedule(*this);  // The retry delay of deferred commands is from the old caps.
}

void Export::close() {
  is_closed_ = true;
  new_connections_.clear();
  close_queues(0);
}

// A host must not use a size that a restart would take back.
void Export::on_volume_change() {
  const exports::Volume& volume = context_.volume;
  if (!volume.is_size_recorded() || volume.get_size_bytes() == context_.subsystem.size_bytes)
    return;
  context_.subsystem.size_bytes = volume.get_size_bytes();
  for (Connection& connection : connections_) connection.wake();
}

std::size_t Export::run_slice(std::size_t slice_bytes) {
  const std::size_t accept_cost = new_connections_.empty() ? 0 : kAcceptCostBytes;
  if (!new_connections_.empty()) {
    accept_connection(new_connections_.front());
    new_connections_.pop_front();
  }
  // A completion wakes its connection and so schedules this task, and may have ended a busy period.
  context_.flow_control.retry_deferred_commands();

  std::size_t cost = 0;
  while (cost < slice_bytes && !context_.ready_connections.empty()) {
    Connection& connection = take_front(context_.ready_connections);
    cost += connection.serve(slice_bytes);
    if (connection.is_finished()) remove_connection(connection);
  }
  if (!context_.ready_connections.empty() || !new_connections_.empty())
    context_.server.schedule(*this);
  return accept_cost + cost;
}

void Export::accept_connection(NewConnection& connection) {
  const ConnectRequest& request = connection.request;
  if (request.queue_id == 0) {
    context_.controller.emplace(context_.subsystem, association_count_++ % kControllerIdMax + 1,
                                request);
  } else if (!may_add_io_queue(request)) {
    // The host's association may just have ended, and a final status would stop its reconnection.
    return refuse_connect(*connection.socket, request, 0, CommandStatus::kControllerBusy);
  }
  connections_.emplace_back(context_, std::move(connection.socket), request);
}

bool Export::may_add_io_queue(const ConnectRequest& request) const {
  const std::optional<Controller>& controller = context_.controller;
  return controller && controller->is_ready() && controller->get_id() == request.controller_id &&
         controller->get_host_nqn() == request.host_nqn &&
         std::ranges::none_of(connections_, [&](const Connection& connection) {
           return connection.is_open() && connection.get_queue_id() == request.queue_id;
         });
}

void Export::close_queues(std::uint16_t first_queue_id) {
  for (Connection& connection : connections_)
    if (connection.get_queue_id() >= first_queue_id) connection.close();
}

// After close(), no host may see the end of a connection while a write of another can take effect.
void Export::remove_connection(const Connection& connection) {
  if (!is_closed_) {
    connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  } else if (std::ranges::all_of(connections_, &Connection::is_finished)) {
    connections_.clear();
  }
}

}  // namespace keel::nvme
