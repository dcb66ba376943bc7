// Client fan-out against primary-backup forwarding of 4 KiB writes: see journal/write-fan-out.md.
// Both use Keel's reactor, connections, cipher and checksum, and copy each block to cold memory.
// Neither has a scheduler, a map or failure handling.
//
//   g++ -O2 -std=c++20 -Isrc -Iinclude journal/experiments/primary_backup.cc \
//     build/src/{client,transport,reactor,base}/libkeel_*.a -lisal -lgcrypt -lfmt
//   ./a.out fan-out|forward CLIENT_COUNT DEPTH      (needs 4 + CLIENT_COUNT CPUs)
#include <fmt/core.h>
#include <sys/mman.h>

#include <deque>
#include <random>

#include "base/assert.h"
#include "base/checksum.h"
#include "client/block_cipher.h"
#include "reactor/reactor.h"
#include "reactor/thread.h"
#include "transport/connection.h"

using namespace keel;

constexpr unsigned kShardCount = 4;
constexpr std::size_t kMediaBytes = 128 << 20;
bool is_forwarding;

struct Link : transport::Connection {
  using Handler = std::function<void(Link&, const wire::Frame&)>;
  Link(transport::ConnectionSet& set, std::unique_ptr<io::Socket> socket, Handler frame_handler)
      : Connection(set, SIZE_MAX), handler(std::move(frame_handler)) {
    attach_socket(std::move(socket));
  }
  bool on_frame(const wire::Frame& frame) override {
    handler(*this, frame);
    return true;
  }
  void on_disconnect() override {}
  Handler handler;
};

struct Core : io::Poller {
  Core() { reactor.add_poller(*this); }
  void add_link(std::unique_ptr<io::Socket> socket) {
    links.emplace_back(connections, std::move(socket),
                       [this](Link& link, const wire::Frame& frame) { handle_frame(link, frame); });
  }
  bool poll(TimePoint now) override {
    bool has_worked = issue_writes();
    has_worked |= connections.flush(now);
    has_worked |= connections.receive(now);
    if (has_worked) busy_time += BootClock::now() - now;
    return has_worked;
  }
  TimePoint get_next_deadline() const override { return kImmediately; }
  virtual bool issue_writes() { return false; }
  virtual void handle_frame(Link& link, const wire::Frame& frame) = 0;

  reactor::Reactor reactor;
  transport::ConnectionSet connections;
  std::deque<Link> links;  // The first kShardCount lead to the shards.
  std::minstd_rand random{std::random_device{}()};
  Duration busy_time{};
};

// channel_id is the backup's index plus one in a write that must be forwarded. The primary keeps
// the client's link in view_id.
struct Shard : Core, io::SocketObserver {
  Shard() {
    listener.listener->set_observer(*this);
    madvise(media, kMediaBytes, MADV_HUGEPAGE);
    std::memset(media, 1, kMediaBytes);
  }
  void on_readable() override {
    while (auto socket = listener.listener->accept()) add_link(std::move(socket));
  }
  void handle_frame(Link& link, const wire::Frame& frame) override {
    wire::FrameHeader header = frame.header;
    if (frame.data.empty()) return reinterpret_cast<Link*>(header.view_id)->send(header);
    KEEL_ASSERT(compute_checksum(frame.data) == wire::read_body<std::uint32_t>(frame));
    if (const unsigned backup = std::exchange(header.channel_id, 0)) {
      header.view_id = ViewId{reinterpret_cast<std::uint64_t>(&link)};
      links[backup - 1].send(header, {frame.body}, {&frame.data, 1});
    } else {
      link.send(header);
    }
    const std::size_t offset = random() % (kMediaBytes / kBlockBytes) * kBlockBytes;
    std::memcpy(media + offset, frame.data.data(), frame.data.size());
  }

  reactor::TcpListener listener = reactor.listen_tcp(parse_endpoint("127.0.0.1:0"));
  std::byte* media = static_cast<std::byte*>(aligned_alloc(2 << 20, kMediaBytes));
};

struct Client : Core {
  struct Write {
    TimePoint start_time;
    int reply_count = 0;
    std::array<std::byte, kBlockBytes> data{};
  };
  explicit Client(unsigned depth) : writes(depth) {
    for (unsigned index = 0; index < depth; ++index) queued_indexes.push_back(index);
  }
  bool issue_writes() override {
    unsigned count = 0;
    for (; count < 7 && !queued_indexes.empty(); ++count, queued_indexes.pop_front()) {
      wire::FrameHeader header{.type = wire::MessageType::kAppend};
      Write& write = writes[header.request_id = queued_indexes.front()];
      cipher.encrypt(0, write.data.data(), write.data.data());
      const Bytes data = write.data;
      const std::uint32_t checksum = compute_checksum(data);
      const unsigned primary = random() / 256 % kShardCount, backup = (primary + 1) % kShardCount;
      write.reply_count = is_forwarding ? 1 : 2;
      header.channel_id = is_forwarding ? backup + 1 : 0;
      links[primary].send(header, {get_object_bytes(checksum)}, {&data, 1});
      if (!is_forwarding) links[backup].send(header, {get_object_bytes(checksum)}, {&data, 1});
    }
    return count > 0;
  }
  void handle_frame(Link&, const wire::Frame& frame) override {
    Write& write = writes[frame.header.request_id];
    if (--write.reply_count > 0) return;
    const TimePoint now = BootClock::now();
    latencies.push_back(now - std::exchange(write.start_time, now));
    queued_indexes.push_back(frame.header.request_id);
  }

  client::BlockCipher cipher{wire::VolumeKey{}};
  std::vector<Write> writes;
  std::deque<unsigned> queued_indexes;
  std::deque<Duration> latencies;
};

int main(int, char** arguments) {
  is_forwarding = arguments[1] == std::string{"forward"};
  std::deque<Shard> shards(kShardCount);
  std::deque<Client> clients;
  std::vector<Core*> cores;
  for (Shard& shard : shards) cores.push_back(&shard);
  for (int count = atoi(arguments[2]); count > 0; --count) {
    cores.push_back(&clients.emplace_back(atoi(arguments[3])));
  }
  std::vector<std::jthread> threads;
  for (Core* core : cores) {
    for (Shard& shard : shards) core->add_link(core->reactor.connect(shard.listener.endpoint));
    const unsigned cpu = reactor::get_allowed_cpus().at(threads.size());
    threads.push_back(reactor::start_thread("core", cpu, [core] { core->reactor.run(); }));
  }
  std::this_thread::sleep_for(2s);
  for (Core* core : cores) core->reactor.stop();
  threads.clear();

  double write_count = 0, storage_us = 0, client_us = 0;
  for (const Shard& shard : shards) storage_us += shard.busy_time / 1.0us;
  for (Client& client : clients) {
    write_count += client.latencies.size();
    client_us += client.busy_time / 1.0us;
  }
  auto& latencies = clients[0].latencies;
  std::ranges::sort(latencies);
  fmt::print(
      "{} clients={} depth={} kiops={:.0f} p50_us={:.1f} storage_us={:.2f} client_us={:.2f}\n",
      arguments[1], arguments[2], arguments[3], write_count / 2e3,
      latencies[latencies.size() / 2] / 1.0us, storage_us / write_count, client_us / write_count);
}
