#include "front_ends/nvme/export.h"

#include <utility>

#include "front_ends/nvme/address.h"

namespace keel::nvme {
namespace {

// The CPU time of a connection's setup and teardown, in the unit of a slice.
constexpr std::size_t kAcceptCostBytes = 32 << 10;
// The specification reserves the IDs from 0xfff0.
constexpr std::uint16_t kControllerIdCount = 0xfff0 - kFencedControllerIdMin;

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
               .close_io_queues = [this](const Controller& controller) {
                 close_io_queues(controller);
               }} {}

void Export::add_connection(std::unique_ptr<io::Socket> socket, ConnectRequest request) {
  if (is_closed_) return;
  // Also if the connection is refused below, because its host may have replaced the previous one.
  if (request.queue_id == 0) end_superseded_associations(request);
  if (count_connections(request.is_fenced) >=
      context_.server.get_options().export_connection_count_max) {
    return refuse_connect(*socket, request, 0, CommandStatus::kControllerBusy);
  }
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
  for (Connection& connection : connections_) connection.close();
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
  std::shared_ptr<Controller> controller =
      request.queue_id == 0 ? create_controller(request) : find_controller(request);
  // The host's association may just have ended, and a final status would stop its reconnection.
  if (controller == nullptr)
    return refuse_connect(*connection.socket, request, 0, CommandStatus::kControllerBusy);
  connections_.emplace_back(context_, std::move(controller), std::move(connection.socket), request);
}

std::shared_ptr<Controller> Export::create_controller(const ConnectRequest& request) {
  const std::uint16_t first_id = request.is_fenced ? kFencedControllerIdMin : 1;
  return std::make_shared<Controller>(
      context_.subsystem, first_id + association_count_++ % kControllerIdCount, request);
}

std::shared_ptr<Controller> Export::find_controller(const ConnectRequest& request) const {
  std::shared_ptr<Controller> result;
  for (const Connection& connection : connections_) {
    const Controller& controller = *connection.get_controller();
    if (!connection.is_open() || controller.get_id() != request.controller_id ||
        controller.get_host_nqn() != request.host_nqn) {
      continue;
    }
    if (!controller.is_ready() || connection.get_queue_id() == request.queue_id) return nullptr;
    result = connection.get_controller();
  }
  return result;
}

// Fenced connections have a limit of their own, so that they cannot displace the current host's.
std::size_t Export::count_connections(bool is_fenced) const {
  return std::ranges::count(connections_, is_fenced,
                            [](const Connection& connection) {
                              return connection.get_controller()->is_fenced();
                            }) +
         std::ranges::count(new_connections_, is_fenced, [](const NewConnection& connection) {
           return connection.request.is_fenced;
         });
}

void Export::end_superseded_associations(const ConnectRequest& request) {
  const auto is_superseded = [&](bool is_fenced, const std::string& host_nqn) {
    return host_nqn == request.host_nqn || (!is_fenced && !request.is_fenced);
  };
  for (Connection& connection : connections_) {
    const Controller& controller = *connection.get_controller();
    if (is_superseded(controller.is_fenced(), controller.get_host_nqn())) connection.close();
  }
  std::erase_if(new_connections_, [&](const NewConnection& connection) {
    return is_superseded(connection.request.is_fenced, connection.request.host_nqn);
  });
}

void Export::close_io_queues(const Controller& controller) {
  for (Connection& connection : connections_) {
    if (connection.get_controller().get() == &controller && connection.get_queue_id() != 0)
      connection.close();
  }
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
