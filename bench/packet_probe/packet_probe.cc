// Measures the bare packets of lone requests: a server core without Keel's logic answers 300
// clients on the first shard's CPU and network of a stopped node. It prints JSON. bench/fan-in runs
// it beside the limit.
//
// At 70% reads, a request is 0.7 reads, 0.6 writes and 0.7 epoch checks for the storage cores. A
// read or a write copies a cold block, and a write also computes its checksum.

#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "common/base/assert.h"
#include "common/base/checksum.h"
#include "common/base/geometry.h"
#include "common/config/units.h"
#include "common/reactor/thread.h"
#include "node/shard_network.h"

namespace keel {
namespace {

constexpr std::size_t kHeaderBytes = 128;
constexpr std::size_t kClientCount = 300;
constexpr std::size_t kInFlightCount = 64;  // Enough to keep the server busy.
constexpr double kMessagesPerRequest = 2;
constexpr Duration kWarmUpTime = 300ms;
constexpr Duration kLossTimeout = 100ms;

using Block = std::array<std::byte, kBlockBytes>;
struct alignas(2 << 20) Media {
  std::array<Block, (256 << 20) / kBlockBytes> blocks;  // Far larger than a cache.
};

enum class Kind : std::uint32_t { kRead, kWrite, kCheck };

// A message is kHeaderBytes and maybe a block, in packets of equal size that each start with this.
struct Header {
  Kind kind;
  std::uint32_t block_index;
  std::uint32_t offset_bytes;  // Of this packet's part of the block.
  std::uint32_t is_last;
};

void queue_message(io::PacketPort& port, const Endpoint& destination, std::size_t packet_bytes_max,
                   Header header, Bytes data) {
  header.offset_bytes = 0;
  do {
    const std::size_t part_bytes = std::min(data.size(), packet_bytes_max - kHeaderBytes);
    header.is_last = part_bytes == data.size();
    const MutableBytes packet = port.start_packet(destination, kHeaderBytes + part_bytes);
    std::memset(packet.data(), 0, kHeaderBytes);
    std::memcpy(packet.data(), &header, sizeof header);
    if (part_bytes > 0) std::memcpy(&packet[kHeaderBytes], data.data(), part_bytes);
    port.queue_packet(packet.size());
    header.offset_bytes += part_bytes;
    data = data.subspan(part_bytes);
  } while (!data.empty());
}

Header read_header(Bytes packet) {
  KEEL_ASSERT(packet.size() >= kHeaderBytes);
  Header header;
  std::memcpy(&header, packet.data(), sizeof header);
  KEEL_ASSERT(header.is_last <= 1);
  return header;
}

struct Run {
  Endpoint server;
  std::size_t packet_bytes_max = 0;
  bool flushes_each_reply = false;
  TimePoint start_time;
  TimePoint end_time;
  std::atomic<std::uint64_t> reply_count = 0;
  std::atomic<std::uint64_t> lost_count = 0;
};

class Server final : private io::SocketObserver {
 public:
  Server(io::PacketPort& port, const Run& run, Media& media)
      : port_(port), run_(run), media_(media) {
    port_.set_observer(*this);
  }

 private:
  void on_readable() override {
    for (const io::ReceivedPacket& packet : port_.receive_packets()) {
      const Header header = read_header(packet.bytes);
      Block& block = media_.blocks.at(header.block_index);
      const Bytes data = packet.bytes.subspan(kHeaderBytes);
      KEEL_ASSERT(header.offset_bytes + data.size() <= kBlockBytes);
      if (!data.empty()) {
        checksum_ ^= compute_checksum(data);
        std::memcpy(&block[header.offset_bytes], data.data(), data.size());
      }
      if (header.is_last == 0) continue;
      queue_message(port_, packet.source, run_.packet_bytes_max, header,
                    header.kind == Kind::kRead ? Bytes{block} : Bytes{});
      if (run_.flushes_each_reply) port_.flush_packets();
    }
    port_.flush_packets();
  }

  io::PacketPort& port_;
  const Run& run_;
  Media& media_;
  std::uint32_t checksum_ = 0;
};

// Keeps `depth` messages in flight, each from the next of `port_count` ports.
void run_clients(Run& run, std::size_t port_count, std::size_t depth, unsigned seed) {
  struct Client final : io::SocketObserver {
    void on_readable() override {
      for (const io::ReceivedPacket& packet : port->receive_packets()) {
        if (packet.source == server) *reply_count += read_header(packet.bytes).is_last;
      }
    }

    std::unique_ptr<io::PacketPort> port;
    Endpoint server;
    std::uint64_t* reply_count = nullptr;
  };
  reactor::Reactor reactor;
  std::uint64_t reply_count = 0;
  std::vector<Client> clients(port_count);
  for (Client& client : clients) {
    client.port =
        reactor.open_packet_port(run.server.is_ipv4() ? kAnyIpv4Endpoint : kAnyIpv6Endpoint);
    client.server = run.server;
    client.reply_count = &reply_count;
    client.port->set_observer(client);
  }
  std::minstd_rand random{seed};
  std::discrete_distribution<std::uint32_t> kinds{0.7, 0.6, 0.7};
  const Block block{};
  std::uint64_t sent_count = 0;
  std::uint64_t lost_count = 0;
  std::uint64_t warm_up_count = 0;
  TimePoint send_time;
  for (TimePoint now = BootClock::now(); now < run.end_time; now = BootClock::now()) {
    if (now < run.start_time) warm_up_count = reply_count;
    if (now > send_time + kLossTimeout) lost_count = sent_count - reply_count;
    for (; sent_count < reply_count + lost_count + depth; send_time = now) {
      io::PacketPort& port = *clients[sent_count++ % port_count].port;
      const Header header{Kind{kinds(random)},
                          static_cast<std::uint32_t>(random() % (sizeof(Media) / kBlockBytes))};
      queue_message(port, run.server, run.packet_bytes_max, header,
                    header.kind == Kind::kWrite ? Bytes{block} : Bytes{});
      port.flush_packets();
    }
    reactor.run_once(0s);
  }
  run.reply_count += reply_count - warm_up_count;
  run.lost_count += lost_count;
}

nlohmann::json measure_rate(const node::NodeConfig& config, const std::vector<unsigned>& cpus,
                            Duration duration, bool flushes_each_reply) {
  const node::ShardConfig& shard = config.shards.front();
  const std::vector networks = node::ShardNetwork::open_networks(config);
  const auto media = std::make_unique_for_overwrite<Media>();
  madvise(media.get(), sizeof(Media), MADV_HUGEPAGE);
  media->blocks.fill({});
  const TimePoint start_time = BootClock::now() + kWarmUpTime;
  Run run{shard.endpoint, 0, flushes_each_reply, start_time, start_time + duration};
  run.packet_bytes_max =
      reactor::Reactor{}.open_packet_port(kAnyIpv4Endpoint)->get_packet_bytes_max(shard.endpoint);

  Duration busy_time{};
  std::promise<void> is_listening;
  std::vector<std::jthread> threads;
  threads.push_back(reactor::start_thread("server", shard.cpu, [&] {
    networks.front().enter_namespace();
    reactor::Reactor reactor;
    const auto listener = networks.front().listen(reactor, shard.endpoint);
    const auto port = listener->open_packet_port();
    KEEL_ASSERT(port != nullptr);
    const Server server{*port, run, *media};
    is_listening.set_value();
    for (TimePoint now = BootClock::now(); now < run.end_time;) {
      const bool has_worked = reactor.run_once(0s);
      const TimePoint iteration_start = std::exchange(now, BootClock::now());
      if (has_worked && iteration_start >= run.start_time) busy_time += now - iteration_start;
    }
  }));
  is_listening.get_future().wait();
  for (const unsigned cpu : cpus) {
    threads.push_back(reactor::start_thread("clients", cpu, [&, cpu] {
      run_clients(run, divide_rounding_up(kClientCount, cpus.size()),
                  divide_rounding_up(kInFlightCount, cpus.size()), cpu + 1);
    }));
  }
  threads.clear();
  const double request_count = static_cast<double>(run.reply_count) / kMessagesPerRequest;
  return {{"iops", request_count / (duration / 1.0s)},
          {"server_us", busy_time / 1.0us / request_count},  // Valid without saturation too.
          {"lost_count", run.lost_count.load()}};
}

}  // namespace
}  // namespace keel

int main(int argument_count, char** arguments) try {
  using namespace std::chrono_literals;
  CLI::App app{"Measures the rate of bare lone requests that one core answers"};
  std::string config_path;
  std::string client_cpus;
  app.add_option("NODE_CONFIG", config_path, "The node must be stopped")->required();
  app.add_option("CLIENT_CPUS", client_cpus, "Enough to saturate the server: about 8")->required();
  CLI11_PARSE(app, argument_count, arguments);

  const keel::node::NodeConfig config = keel::node::load_node_config(config_path);
  const std::vector<unsigned> cpus = keel::config::parse_cpu_list(client_cpus);
  const nlohmann::json report{{"single", keel::measure_rate(config, cpus, 2s, true)},
                              {"batched", keel::measure_rate(config, cpus, 2s, false)}};
  std::cout << report.dump(2) << '\n';
} catch (const std::exception& error) {
  std::cerr << "keel_packet_probe: " << error.what() << '\n';
  return 1;
}
