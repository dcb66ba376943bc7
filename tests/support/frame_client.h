#pragma once

#include <functional>
#include <vector>

#include "data_plane/rpc/client_connection.h"
#include "data_plane/transport/frames.h"
#include "data_plane/wire/messages.h"

namespace keel::test {

// Returns the body of a kOpen that proves `signature` for `binding`.
inline std::vector<std::byte> make_open_body(const rpc::Binding& binding, MemberId member_id,
                                             const wire::Capability& capability,
                                             const wire::Digest& signature,
                                             const wire::PullScope& pull_scope = {}) {
  const wire::OpenRequest request{
      member_id, wire::compute_proof(signature, binding.client_challenge), pull_scope};
  const Bytes prefix = get_object_bytes(request);
  std::vector<std::byte> body = wire::encode_capability(capability);
  body.insert(body.begin(), prefix.begin(), prefix.end());
  return body;
}

// One connection to a shard, which sends any frames in order. It sends nothing once that connection
// has ended.
class FrameClient final : private rpc::ConnectionObserver {
 public:
  using ReplyHandler = std::function<void(const wire::Frame&)>;

  FrameClient(rpc::Client& client, BufferPool& buffers, const Endpoint& shard,
              ReplyHandler handle_reply)
      : buffers_(buffers),
        handle_reply_(std::move(handle_reply)),
        connection_(client, shard, *this) {}

  bool is_connected() const { return connection_.is_established() && !has_ended_; }
  bool has_ended() const { return has_ended_; }
  const rpc::Binding& get_binding() const { return connection_.get_binding(); }

  // `data` is cut to whole blocks, and both parts to the limits of a message.
  void send_frame(const wire::FrameHeader& header, Bytes body = {}, Bytes data = {}) {
    body = body.first(std::min(body.size(), rpc::kHeadBytesMax - sizeof(header)));
    send_message({get_object_bytes(header), body}, data);
  }
  void send_message(rpc::HeadParts head, Bytes data = {}) {
    if (!is_connected()) return;
    data = data.first(std::min<std::size_t>(data.size() / kBlockBytes * kBlockBytes, kChunkBytes));
    last_request_ =
        connection_.send_request(head, buffers_.copy(data), {.predecessor = last_request_});
  }

  std::function<void()> handle_connect;
  std::function<void()> handle_disconnect;

 private:
  void on_established() override {
    if (handle_connect && !has_ended_) handle_connect();
  }
  void on_reply(const rpc::Message& reply) override {
    handle_reply_(transport::parse_frame(reply).value());
  }
  void on_disconnect() override {
    if (!std::exchange(has_ended_, true) && handle_disconnect) handle_disconnect();
  }

  BufferPool& buffers_;
  const ReplyHandler handle_reply_;
  rpc::ClientConnection connection_;
  rpc::MessageId last_request_;
  bool has_ended_ = false;
};

}  // namespace keel::test
