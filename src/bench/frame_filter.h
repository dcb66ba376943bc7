#pragma once

#include <functional>
#include <memory>

#include "io/network.h"
#include "wire/frame.h"

namespace keel::bench {

// A network that lets a function inspect and change the header of each frame before it is sent. It
// must outlive its sockets.
class FrameFilter final : public io::Network {
 public:
  using HeaderEditor = std::function<void(wire::FrameHeader&)>;

  FrameFilter(io::Network& network, HeaderEditor edit_header)
      : network_(network), edit_header_(std::move(edit_header)) {}

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override;

 private:
  io::Network& network_;
  HeaderEditor edit_header_;
};

}  // namespace keel::bench
