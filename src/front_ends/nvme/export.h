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
// that were. It gets the same share of the core as any other export, however many queues it has.
class Export : public exports::VolumeExport {
 public:
  // See Subsystem. `server` and `volume` must outlive the export.
  Export(exports::Server& server, std::string public_nqn, std::string serial_number,
         exports::Volume& volume);

  // Takes a connection whose host may use this export, and answers `request`.
  void add_connection(std::unique_ptr<io::Socket> socket, ConnectRequest request);

  void set_qos(const qos::Settings& settings, Duration p99_budget) override;
  void close() override;
  void on_volume_change() override;
  std::size_t get_connection_count() const override {
    return connections_.size() + new_connections_.size();
  }

 private:
  struct NewConnection {
    std::unique_ptr<io::Socket> socket;
    ConnectRequest request;
  };

  std::size_t run_slice(std::size_t slice_bytes) override;
  void accept_connection(NewConnection& connection);
  bool may_add_io_queue(const ConnectRequest& request) const;
  void close_queues(std::uint16_t first_queue_id);
  void remove_connection(const Connection& connection);

  ExportContext context_;
  bool is_closed_ = false;
  std::uint64_t association_count_ = 0;
  std::deque<NewConnection> new_connections_;
  std::list<Connection> connections_;
};

}  // namespace keel::nvme
