// Measures the work that no implementation of Keel's data path can avoid on this machine, and
// prints it as JSON, in microseconds. bench/cases/roofline/limits.py derives the roofline from it.

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "common/base/assert.h"
#include "common/base/checksum.h"
#include "common/base/geometry.h"
#include "common/base/time.h"
#include "common/reactor/socket_setup.h"
#include "common/reactor/thread.h"
#include "data_plane/client/block_cipher.h"

namespace keel {
namespace {

using reactor::FileDescriptor;

constexpr std::size_t kHeaderBytes = 96;  // A typical frame without its data.
constexpr std::size_t kDataFrameBytes = kHeaderBytes + kBlockBytes;
constexpr std::size_t kPacketFrameCount = (64 << 10) / kDataFrameBytes;
constexpr unsigned kSampleCount = 10'000;

// Collects durations. Their median ignores the stalls of a virtual machine.
class Samples {
 public:
  void record_since(TimePoint start) { durations_.push_back(BootClock::now() - start); }

  double get_median_us() {
    std::ranges::sort(durations_);
    return durations_[durations_.size() / 2] / 1.0us;
  }

 private:
  std::vector<Duration> durations_;
};

// One end of a TCP connection. It spins, and times the calls that move data.
struct TimedSocket {
  void send_bytes(std::size_t size_bytes) {
    const TimePoint start = BootClock::now();
    while (size_bytes > 0) {
      size_bytes -= count_bytes(send(descriptor.get(), buffer.data(), size_bytes, 0));
    }
    send_times.record_since(start);
  }

  void receive_bytes(std::size_t size_bytes) {
    TimePoint start;
    for (std::size_t rest = size_bytes; rest > 0;) {
      if (rest == size_bytes) start = BootClock::now();
      rest -= count_bytes(recv(descriptor.get(), buffer.data(), rest, 0));
    }
    receive_times.record_since(start);
  }

  static std::size_t count_bytes(ssize_t result) {
    KEEL_ASSERT(result > 0 || (result < 0 && errno == EAGAIN));
    return std::max<ssize_t>(result, 0);
  }

  double get_busy_us() { return send_times.get_median_us() + receive_times.get_median_us(); }

  FileDescriptor descriptor;
  std::vector<std::byte> buffer{kPacketFrameCount * kDataFrameBytes};
  Samples send_times;
  Samples receive_times;
};

// The calling thread is the client. Each packet carries `frame_count` requests or replies.
nlohmann::json measure_exchange(unsigned server_cpu, std::size_t frame_count, bool is_write) {
  Endpoint endpoint = parse_endpoint("127.0.0.1:0");
  const FileDescriptor listener = reactor::open_tcp_listener(endpoint);
  endpoint.port = reactor::get_local_port(listener);
  TimedSocket client{reactor::start_tcp_connection(endpoint)};
  pollfd pending{.fd = listener.get(), .events = POLLIN};
  poll(&pending, 1, 10'000);
  TimedSocket server{FileDescriptor{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)}};
  if (!server.descriptor.is_valid()) reactor::throw_system_error("accept on", to_string(endpoint));

  const std::size_t request_bytes = frame_count * (is_write ? kDataFrameBytes : kHeaderBytes);
  const std::size_t reply_bytes = frame_count * (is_write ? kHeaderBytes : kDataFrameBytes);
  std::jthread server_thread = reactor::start_thread("server", server_cpu, [&] {
    for (unsigned count = 0; count < kSampleCount; ++count) {
      server.receive_bytes(request_bytes);
      server.send_bytes(reply_bytes);
    }
  });
  Samples round_trips;
  for (unsigned count = 0; count < kSampleCount; ++count) {
    const TimePoint start = BootClock::now();
    client.send_bytes(request_bytes);
    client.receive_bytes(reply_bytes);
    round_trips.record_since(start);
  }
  server_thread.join();
  return {{"round_trip_us", round_trips.get_median_us()},
          {"client_us", client.get_busy_us() / static_cast<double>(frame_count)},
          {"server_us", server.get_busy_us() / static_cast<double>(frame_count)}};
}

template <typename Function>
double measure_call_us(Function function) {
  constexpr unsigned kCallsPerSample = 32;
  Samples samples;
  for (unsigned count = 0; count < kSampleCount; ++count) {
    const TimePoint start = BootClock::now();
    for (unsigned call = 0; call < kCallsPerSample; ++call) function();
    samples.record_since(start);
  }
  return samples.get_median_us() / kCallsPerSample;
}

nlohmann::json measure_block_operations() {
  using Block = std::array<std::byte, kBlockBytes>;
  struct alignas(2 << 20) Media {
    std::array<Block, (512 << 20) / kBlockBytes> blocks;  // Far larger than a cache.
  };
  const auto media = std::make_unique_for_overwrite<Media>();
  madvise(media.get(), sizeof(Media), MADV_HUGEPAGE);
  media->blocks.fill({});
  std::byte* const hot_block = media->blocks[0].data();
  std::minstd_rand random;
  const auto draw_cold_block = [&] {
    return media->blocks[1 + random() % (media->blocks.size() - 1)].data();
  };
  // The library's copy, which a constant size would replace with slower inline code.
  const volatile std::size_t size_bytes = kBlockBytes;
  wire::VolumeKey key;
  std::ranges::generate(key, [&] { return static_cast<wire::VolumeKey::value_type>(random()); });
  client::BlockCipher cipher{key};

  nlohmann::json times;
  times["checksum_us"] = measure_call_us([&] { compute_checksum(media->blocks[0]); });
  times["cipher_us"] = measure_call_us([&] { cipher.encrypt(0, hot_block, hot_block); });
  times["read_us"] =
      measure_call_us([&] { std::memcpy(hot_block, draw_cold_block(), size_bytes); });
  times["write_us"] =
      measure_call_us([&] { std::memcpy(draw_cold_block(), hot_block, size_bytes); });
  return times;
}

}  // namespace
}  // namespace keel

int main(int argument_count, char** arguments) try {
  CLI::App app{"Measures the cost of loopback TCP, CRC32C, AES-XTS and memory copies"};
  unsigned client_cpu = 0;
  unsigned server_cpu = 0;
  app.add_option("CLIENT_CPU", client_cpu)->required();
  app.add_option("SERVER_CPU", server_cpu)->required();
  CLI11_PARSE(app, argument_count, arguments);
  if (client_cpu == server_cpu) throw std::invalid_argument("CLIENT_CPU must not be SERVER_CPU");

  keel::reactor::set_allowed_cpus({&client_cpu, 1});
  nlohmann::json report{{"block", keel::measure_block_operations()}};
  for (const bool is_write : {false, true}) {
    report[is_write ? "write" : "read"] = {
        {"single", keel::measure_exchange(server_cpu, 1, is_write)},
        {"batched", keel::measure_exchange(server_cpu, keel::kPacketFrameCount, is_write)}};
  }
  std::cout << report.dump(2) << '\n';
} catch (const std::exception& error) {
  std::cerr << "keel_probe: " << error.what() << '\n';
  return 1;
}
