#include "unit/controller/etcd_server.h"

#include <csignal>
#include <thread>

#include "common/reactor/thread.h"
#include "control_plane/controller/database/etcd_client.h"
#include "keel/status.h"

namespace keel::controller {

void EtcdServer::start_process() {
  process_ = dev::Process::spawn(
      {.arguments = {"etcd", "--data-dir=data", "--listen-client-urls=" + get_url(),
                     "--advertise-client-urls=" + get_url(),
                     "--listen-peer-urls=" + get_port_url(1),
                     "--initial-advertise-peer-urls=" + get_port_url(1),
                     "--initial-cluster=default=" + get_port_url(1), "--heartbeat-interval=20",
                     "--election-timeout=100"},
       .working_directory = directory_.get_path(),
       .log_file = directory_.get_path() / "log",
       .cpus = reactor::get_allowed_cpus()});
  wait_until([&] { return EtcdClient({get_url()}).read_range("key").entries.empty(); });
}

void EtcdServer::kill_process() {
  if (!process_) return;
  process_->send_signal(SIGKILL);
  process_->wait_for_success();
  process_.reset();
}

std::string EtcdServer::get_port_url(unsigned port_index) const {
  return "http://127.0.0.1:" +
         std::to_string(dev::get_reserved_port(ports_.get_base_port(), port_index));
}

void wait_until(const std::function<bool()>& condition) {
  std::string last_error = "the condition is false";
  for (const TimePoint deadline = BootClock::now() + 60s; BootClock::now() < deadline;) {
    try {
      if (condition()) return;
    } catch (const Error& error) {
      last_error = error.what();
    }
    std::this_thread::sleep_for(10ms);
  }
  throw std::runtime_error("wait_until timed out after 60 s: " + last_error);
}

}  // namespace keel::controller
