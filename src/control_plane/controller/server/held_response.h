#pragma once

#include <atomic>
#include <memory>

#include "control_plane/http/server.h"

namespace keel::controller {

// Sends the response of a long poll after one call of each method, in any order and on any threads.
class HeldResponse {
 public:
  explicit HeldResponse(std::shared_ptr<http::Exchange> exchange)
      : exchange_(std::move(exchange)) {}

  void set_response(http::Response response) {
    response_ = std::move(response);
    release_response();
  }
  void release_response() {
    if (--missing_call_count_ == 0) exchange_->send_response(std::move(response_));
  }

 private:
  const std::shared_ptr<http::Exchange> exchange_;
  http::Response response_;
  std::atomic<int> missing_call_count_ = 2;
};

}  // namespace keel::controller
