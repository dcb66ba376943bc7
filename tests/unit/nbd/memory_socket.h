#pragma once

#include <algorithm>
#include <deque>
#include <limits>
#include <memory>
#include <vector>

#include "common/io/network.h"

namespace keel::nbd {

// Both directions of a connection in memory. The test is the client, and uses the fields.
struct Channel {
  void write(Bytes bytes) { input.insert(input.end(), bytes.begin(), bytes.end()); }
  template <Packed T>
  void write_object(const T& object) {
    write(get_object_bytes(object));
  }

  std::size_t get_unread_bytes() const { return input.size() - input_offset; }
  bool is_server_closed() const { return is_accepted && observer == nullptr; }

  // Does what a reactor does in each iteration.
  void deliver_readiness() {
    if (observer == nullptr) return;
    if (has_write_interest && (is_output_closed || output.size() < output_bytes_max)) {
      has_write_interest = false;
      observer->on_writable();
    }
    if (has_read_interest && (is_input_closed || get_unread_bytes() > 0)) observer->on_readable();
  }

  std::vector<std::byte> input;  // From the client.
  std::size_t input_offset = 0;
  bool is_input_closed = false;

  std::vector<std::byte> output;  // From the server.
  std::size_t output_bytes_max = std::numeric_limits<std::size_t>::max();
  bool is_output_closed = false;

  std::size_t receive_bytes_max = std::numeric_limits<std::size_t>::max();  // For each call.
  std::size_t call_count = 0;

  bool is_accepted = false;
  io::SocketObserver* observer = nullptr;
  bool has_read_interest = true;
  bool has_write_interest = false;
};

class MemorySocket : public io::Socket {
 public:
  explicit MemorySocket(Channel& channel) : channel_(channel) { channel_.is_accepted = true; }
  ~MemorySocket() override { channel_.observer = nullptr; }

  void set_observer(io::SocketObserver& observer) override { channel_.observer = &observer; }
  void set_read_interest(bool is_enabled) override { channel_.has_read_interest = is_enabled; }

  io::TransferResult receive(MutableBytes destination) override {
    ++channel_.call_count;
    if (channel_.get_unread_bytes() == 0) return {.is_closed = channel_.is_input_closed};
    const std::size_t byte_count =
        std::min({destination.size(), channel_.get_unread_bytes(), channel_.receive_bytes_max});
    std::copy_n(&channel_.input[channel_.input_offset], byte_count, destination.data());
    channel_.input_offset += byte_count;
    return {byte_count};
  }

  io::TransferResult send(Bytes source) override {
    ++channel_.call_count;
    if (channel_.is_output_closed) return {.is_closed = true};
    std::vector<std::byte>& output = channel_.output;
    const std::size_t free_bytes =
        channel_.output_bytes_max - std::min(output.size(), channel_.output_bytes_max);
    const Bytes accepted = source.first(std::min(source.size(), free_bytes));
    output.insert(output.end(), accepted.begin(), accepted.end());
    channel_.has_write_interest = accepted.size() < source.size();
    return {accepted.size()};
  }

  bool has_hung_up() const override {
    return channel_.is_input_closed && channel_.is_output_closed;
  }

 private:
  Channel& channel_;
};

// The clients of one export. It must outlive the export.
class MemoryClients {
 public:
  std::unique_ptr<io::Listener> listen() { return std::make_unique<Listener>(*this); }
  Channel& connect() { return channels_.emplace_back(); }

  void deliver_readiness() {
    if (observer_ != nullptr && accepted_count_ < channels_.size()) observer_->on_readable();
    for (Channel& channel : channels_) channel.deliver_readiness();
  }

 private:
  class Listener : public io::Listener {
   public:
    explicit Listener(MemoryClients& clients) : clients_(clients) {}
    ~Listener() override { clients_.observer_ = nullptr; }

    void set_observer(io::SocketObserver& observer) override { clients_.observer_ = &observer; }
    std::unique_ptr<io::Socket> accept() override {
      return std::make_unique<MemorySocket>(clients_.channels_.at(clients_.accepted_count_++));
    }

   private:
    MemoryClients& clients_;
  };

  std::deque<Channel> channels_;
  std::size_t accepted_count_ = 0;
  io::SocketObserver* observer_ = nullptr;
};

}  // namespace keel::nbd
