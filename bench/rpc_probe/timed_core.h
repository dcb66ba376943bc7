#pragma once

#include <algorithm>
#include <memory>

#include "common/base/buffer_pool.h"
#include "common/reactor/reactor.h"
#include "data_plane/qos/core_scheduler.h"

namespace keel::rpc_probe {

// A spinning reactor on loopback that measures its working polls, and the system calls of its
// packet ports within them. The ports report `mtu_bytes`.
class TimedCore final : public io::Network, private io::Poller {
 public:
  explicit TimedCore(std::size_t mtu_bytes) : mtu_bytes_(mtu_bytes) {
    scheduler.get_timers().set_time(BootClock::now());
    reactor.add_poller(*this);
  }

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override {
    return reactor.connect(endpoint);
  }
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override {
    return std::make_unique<Port>(*this, reactor.open_packet_port(endpoint));
  }
  reactor::TcpListener listen() {
    reactor::TcpListener result = reactor.listen_tcp(parse_endpoint("127.0.0.1:0"));
    result.listener = std::make_unique<Listener>(*this, std::move(result.listener));
    return result;
  }

  void run_once() {
    reactor.run_once({});
    if (other_core != nullptr) other_core->run_once();
  }

  TimedCore* other_core = nullptr;  // One that shares this thread.
  reactor::Reactor reactor{{.is_spinning = true}};
  BufferPool buffers{64 << 20};
  qos::CoreScheduler scheduler;
  Duration busy_time{};
  Duration port_time{};

 private:
  class Port final : public io::PacketPort {
   public:
    Port(TimedCore& core, std::unique_ptr<io::PacketPort> port)
        : core_(core), port_(std::move(port)) {}

    void set_observer(io::SocketObserver& observer) override { port_->set_observer(observer); }
    std::size_t get_packet_bytes_max(const Endpoint& destination) override {
      return io::get_payload_bytes_max(core_.mtu_bytes_, destination);
    }
    std::span<const io::ReceivedPacket> receive_packets() override {
      const TimePoint start_time = BootClock::now();
      const std::span packets = port_->receive_packets();
      core_.port_time += BootClock::now() - start_time;
      return packets;
    }
    MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
      return port_->start_packet(destination, bytes_max);
    }
    void queue_packet(std::size_t byte_count) override { port_->queue_packet(byte_count); }
    void flush_packets() override {
      const TimePoint start_time = BootClock::now();
      port_->flush_packets();
      core_.port_time += BootClock::now() - start_time;
    }

   private:
    TimedCore& core_;
    const std::unique_ptr<io::PacketPort> port_;
  };

  class Listener final : public io::Listener {
   public:
    Listener(TimedCore& core, std::unique_ptr<io::Listener> listener)
        : core_(core), listener_(std::move(listener)) {}

    void set_observer(io::SocketObserver& observer) override { listener_->set_observer(observer); }
    std::unique_ptr<io::Socket> accept() override { return listener_->accept(); }
    std::unique_ptr<io::PacketPort> open_packet_port() override {
      return std::make_unique<Port>(core_, listener_->open_packet_port());
    }

   private:
    TimedCore& core_;
    const std::unique_ptr<io::Listener> listener_;
  };

  bool poll(TimePoint now) override {
    if (!scheduler.poll(now)) return false;
    busy_time += BootClock::now() - now;
    return true;
  }
  TimePoint get_next_deadline() const override { return scheduler.get_next_deadline(); }

  const std::size_t mtu_bytes_;
};

}  // namespace keel::rpc_probe
