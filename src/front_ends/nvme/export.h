#pragma once

#include <deque>
#include <list>
#include <memory>
#include <string>

#include "front_ends/exports/volume_export.h"
#include "front_ends/nvme/connection.h"

namespace keel::nvme {

// Serves one volume as an NVMe subsystem. It has one association at a time: a new one ends the
// previous one first, so no command of that is submitted afterwards, and the volume orders those
// that were. Beside it, each replaced host may have a fenced association, which never reaches the
// volume: Linux holds its I/O while a Connect is refused, and fails it only at a command's error.
// The export gets the same share of the core as any other, however many queues it has.
class Export : public exports::VolumeExport {
 public:
  // See Subsystem. `server` and `volume` must outlive the export.
  Export(exports::Server& server, std::string public_nqn, std::string serial_number,
         exports::Volume& volume);

  // Takes a connection whose host has the secret, and answers `request`.
  void add_connection(std::unique_ptr<io::Socket> socket, ConnectRequest request);

  void set_qos(const qos::Settings& settings, Duration p99_budget) override;
  void close() override;
  void on_volume_change() override;
  std::size_t get_connection_count() const override { return count_connections(false); }

 private:
  struct NewConnection {
    std::unique_ptr<io::Socket> socket;
    ConnectRequest request;
  };

  std::size_t run_slice(std::size_t slice_bytes) override;
  void accept_connection(NewConnection& connection);
  std::shared_ptr<Controller> create_controller(const ConnectRequest& request);
  // Returns the controller to which `request` may add an I/O queue, or null.
  std::shared_ptr<Controller> find_controller(const ConnectRequest& request) const;
  std::size_t count_connections(bool is_fenced) const;
  void end_superseded_associations(const ConnectRequest& request);
  void close_io_queues(const Controller& controller);
  void remove_connection(const Connection& connection);

  ExportContext context_;
  bool is_closed_ = false;
  std::uint64_t association_count_ = 0;
  std::deque<NewConnection> new_connections_;
  std::list<Connection> connections_;
};

}  // namespace keel::nvme
