#pragma once

#include <list>
#include <memory>
#include <string>

#include "common/io/network.h"
#include "front_ends/exports/server.h"
#include "front_ends/exports/volume.h"
#include "front_ends/exports/volume_export.h"
#include "front_ends/nbd/connection.h"

namespace keel::nbd {

// Serves one volume to the clients of its listeners. It gets the same share of the core as any
// other export, however many connections it has.
class Export : public exports::VolumeExport {
 public:
  // `name` has at most kStringBytesMax. `server` and `volume` must outlive the export.
  Export(exports::Server& server, std::string name, exports::Volume& volume,
         std::unique_ptr<io::Listener> listener);

  // The clients of `listener` cannot write, and their reads exclude no writer.
  void add_read_only_listener(std::unique_ptr<io::Listener> listener);

  void set_qos(const qos::Settings& settings, Duration p99_budget) override;
  void close() override;
  void on_volume_change() override;
  std::size_t get_connection_count() const override { return connections_.size(); }

 private:
  struct Acceptor final : io::SocketObserver {
    Acceptor(ExportContext& context, std::unique_ptr<io::Listener> listener, bool is_read_only);

    void on_readable() override;

    ExportContext& context;
    const std::unique_ptr<io::Listener> listener;
    const bool is_read_only;
    bool is_ready = false;
  };

  std::size_t run_slice(std::size_t slice_bytes) override;
  void accept_connection(const Acceptor& acceptor);
  void remove_connection(const Connection& connection);

  ExportContext context_;
  std::list<Acceptor> acceptors_;  // Empty after close().
  std::list<Connection> connections_;
};

}  // namespace keel::nbd
