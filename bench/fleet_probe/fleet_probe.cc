// Sends the main job's packets as bare UDP, without storage, retransmissions or congestion control.
// That is the limit of a fleet's network and kernels. bench/fleet-machine runs it.
//
// A read is a header to one server, and a header and a block back. A write is a header and a block
// to two servers, and a header back from each. An epoch check adds an exchange of headers with a
// second server to a read.

#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <system_error>
#include <thread>
#include <vector>

namespace {

constexpr std::uint16_t kPort = 7600;
constexpr std::uint32_t kHeaderBytes = 128;
constexpr std::uint32_t kBlockMessageBytes = kHeaderBytes + 4096;
constexpr int kBatchSize = 32;
constexpr double kReadShare = 0.7;
constexpr double kPollSecondsMax = 0.01;

struct Message {
  std::uint32_t request_index = 0;
  std::uint32_t reply_bytes = 0;
  std::array<std::byte, kBlockMessageBytes - 8> padding{};
};

struct Step {
  std::vector<std::string> server_addresses;
  double iops = 0;
  bool has_checks = false;
  double start_time = 0;  // Of the warm-up, in seconds since 1970.
  double warm_up_seconds = 0;
  double seconds = 0;
  double drain_seconds = 0;
};

double get_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

sockaddr_in make_endpoint(const std::string& address, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(address.c_str())}};
}

class Socket {
 public:
  explicit Socket(const sockaddr_in& endpoint) {
    const int buffer_bytes = 16 << 20;
    // The second exceeds net.core.rmem_max, and needs root.
    for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE}) {
      setsockopt(descriptor_, SOL_SOCKET, option, &buffer_bytes, sizeof buffer_bytes);
    }
    if (bind(descriptor_, reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot bind the UDP socket");
    }
  }

  bool wait_until_readable(double seconds) const {
    pollfd descriptor{.fd = descriptor_, .events = POLLIN};
    const timespec timeout{.tv_nsec =
                               static_cast<long>(1e9 * std::clamp(seconds, 0.0, kPollSecondsMax))};
    return ppoll(&descriptor, 1, &timeout, nullptr) > 0;
  }

  void receive_batch(const auto& handle_message) {
    std::array<sockaddr_in, kBatchSize> sources;
    std::array<iovec, kBatchSize> vectors;
    std::array<mmsghdr, kBatchSize> headers;
    for (int index = 0; index < kBatchSize; ++index) {
      vectors[index] = {&messages_[index], sizeof(Message)};
      headers[index].msg_hdr = {&sources[index], sizeof(sockaddr_in), &vectors[index], 1};
    }
    const int count = recvmmsg(descriptor_, headers.data(), kBatchSize, MSG_WAITFORONE, nullptr);
    for (int index = 0; index < count; ++index) handle_message(messages_[index], sources[index]);
  }

  // A message that the kernel refuses counts as lost.
  void send_message(const Message& message, std::uint32_t bytes, const sockaddr_in& to) const {
    sendto(descriptor_, &message, std::min(bytes, kBlockMessageBytes), 0,
           reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }

 private:
  const int descriptor_ = socket(AF_INET, SOCK_DGRAM, 0);
  std::vector<Message> messages_{kBatchSize};
};

[[noreturn]] void run_server(const std::string& address) {
  Socket socket{make_endpoint(address, kPort)};
  while (true) {
    socket.receive_batch([&](const Message& message, const sockaddr_in& source) {
      socket.send_message(message, message.reply_bytes, source);
    });
  }
}

class Client {
 public:
  explicit Client(const Step& step) : step_(step) {
    for (const std::string& address : step.server_addresses) {
      servers_.push_back(make_endpoint(address, kPort));
    }
  }

  nlohmann::json run_step() {
    std::this_thread::sleep_for(std::chrono::duration<double>(step_.start_time - get_time()));
    std::exponential_distribution interval{step_.iops};
    double arrival_time = std::min(get_time(), measurement_start_);
    for (double now = get_time(); now < end_ + step_.drain_seconds; now = get_time()) {
      for (int count = 0; count < kBatchSize && arrival_time <= std::min(now, end_); ++count) {
        send_request(arrival_time);
        arrival_time += interval(random_);
      }
      if (!socket_.wait_until_readable(arrival_time > end_ ? kPollSecondsMax
                                                           : arrival_time - get_time())) {
        continue;
      }
      socket_.receive_batch([&](const Message& reply, const sockaddr_in&) { record_reply(reply); });
    }
    std::ranges::sort(latencies_);
    return {{"iops", completion_count_ / step_.seconds},
            {"answered_iops", latencies_.size() / step_.seconds},
            {"p50_ms", get_quantile_ms(0.5)},
            {"p99_ms", get_quantile_ms(0.99)}};
  }

 private:
  struct Request {
    double arrival_time = 0;
    int missing_reply_count = 0;
  };

  void send_request(double arrival_time) {
    const bool is_read = std::bernoulli_distribution{kReadShare}(random_);
    const std::uint32_t bytes = is_read ? kHeaderBytes : kBlockMessageBytes;
    const std::size_t server_index = random_() % servers_.size();
    const int message_count = is_read && !step_.has_checks ? 1 : 2;
    message_.request_index = requests_.size();
    requests_.push_back({arrival_time, message_count});
    for (int index = 0; index < message_count; ++index) {
      message_.reply_bytes = is_read && index == 0 ? kBlockMessageBytes : kHeaderBytes;
      socket_.send_message(message_, bytes, servers_[(server_index + index) % servers_.size()]);
    }
  }

  void record_reply(const Message& reply) {
    if (reply.request_index >= requests_.size()) return;
    Request& request = requests_[reply.request_index];
    if (--request.missing_reply_count != 0) return;
    const double now = get_time();
    completion_count_ += now >= measurement_start_ && now < end_;
    if (request.arrival_time >= measurement_start_)
      latencies_.push_back(now - request.arrival_time);
  }

  nlohmann::json get_quantile_ms(double share) const {
    if (latencies_.empty()) return {};
    return 1e3 * latencies_[static_cast<std::size_t>(share * (latencies_.size() - 1))];
  }

  const Step& step_;
  const double measurement_start_ = step_.start_time + step_.warm_up_seconds;
  const double end_ = measurement_start_ + step_.seconds;
  Socket socket_{make_endpoint("0.0.0.0", 0)};
  std::mt19937 random_{std::random_device{}()};
  std::vector<sockaddr_in> servers_;
  Message message_;
  std::vector<Request> requests_;
  std::vector<double> latencies_;       // Of the answered requests that arrived after the warm-up.
  std::uint64_t completion_count_ = 0;  // From measurement_start_ to end_, as `keel bench` counts.
};

}  // namespace

int main(int argument_count, char** arguments) try {
  CLI::App app{"Measure the main job's packets as bare UDP"};
  app.require_subcommand(1);
  std::string address;
  CLI::App& serve = *app.add_subcommand("serve", "Answer requests until a signal arrives");
  serve.add_option("ADDRESS", address)->required()->check(CLI::ValidIPV4);

  Step step;
  CLI::App& send = *app.add_subcommand("send", "Offer an open-loop load, and print JSON");
  send.add_option("SERVER", step.server_addresses)->required()->check(CLI::ValidIPV4);
  send.add_option("--iops", step.iops)->required()->check(CLI::Range(1e-3, 1e7));
  send.add_flag("--checks", step.has_checks, "Add an epoch check to each read");
  send.add_option("--start-at", step.start_time, "In seconds since 1970")->required();
  send.add_option("--warm-up-seconds", step.warm_up_seconds)->check(CLI::Range(0.0, 3600.0));
  send.add_option("--seconds", step.seconds)->required()->check(CLI::Range(1e-3, 3600.0));
  send.add_option("--drain-seconds", step.drain_seconds)->check(CLI::Range(0.0, 3600.0));
  CLI11_PARSE(app, argument_count, arguments);

  if (serve.parsed()) run_server(address);
  std::cout << Client{step}.run_step() << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
