#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "data_plane/shard/request.h"
#include "data_plane/transport/channel.h"

namespace keel::shard {

// What kSync and kRepair share: a channel to the source member, and a pipeline that pulls blocks
// from it and stores them. Both ends pass through their scheduler, so the slower sets the pace.
class PullRequest : public Request,
                    private PullAdmission::Pull,
                    private transport::ChannelObserver {
 public:
  PullRequest(Session& session, const wire::FrameHeader& header);
  ~PullRequest() override;
  void start(const wire::Frame& frame) override;

 protected:
  // Called after each event while the channel is open and the result is not set.
  virtual void advance() = 0;
  // Whether the store or the scheduler still refers to a part of the subclass.
  virtual bool has_pending_operation() const = 0;
  // Handles a successful reply to kPullList.
  virtual void handle_list_reply(const wire::Frame& /*frame*/) {}
  // Returns whether a block that is corrupt at the source is stored as lost here.
  virtual bool handle_corrupt_source(std::uint64_t block, wire::CorruptionId id) = 0;
  [[nodiscard]] virtual bool store_write(Write write) = 0;

  bool can_pull() const;
  bool is_pulling() const;
  // Requires can_pull() and 1 to kChunkBlockCount ascending blocks.
  void pull_blocks(std::span<const std::uint64_t> blocks, const wire::PullBlocksRequest& body);
  // Takes the first of `trims` while can_pull(). Each is paced and charged as one block.
  void store_trims(std::deque<Extent>& trims);
  void send_to_source(wire::FrameHeader header, std::initializer_list<Bytes> body);

  // The first result is the reply, which is sent when nothing is pending any more.
  void set_result(wire::Result result);
  bool has_result() const { return result_.has_value(); }
  void request_step() { get_context().timers.schedule(timer_, kImmediately); }

  Timer timer_;
  wire::PullRequest body_;
  wire::PullReply reply_;
  // The member state of the reply, if it must not be the one at the time of sending.
  std::optional<MemberState> reply_state_;

 private:
  // One kPullBlocks or one batch of trims, until its writes are durable here.
  struct Transfer final : PullPacer::Pull, Task, CommitWaiter {
    enum class State : std::uint8_t { kFree, kWaiting, kSent, kStoring };

    void send_request(std::uint32_t paced_block_count, bool is_reserved) override;
    const Endpoint& get_source() const override { return request->source_.endpoint; }
    Duration get_base_round_trip() const override {
      return request->channel_.get_base_round_trip();
    }
    void start_work() override;
    bool is_write() const override { return true; }
    void on_commit() override;

    PullRequest* request = nullptr;
    State state = State::kFree;
    std::vector<std::uint64_t> blocks;  // Empty for trims, which need nothing from the source.
    std::vector<std::uint64_t> remaining_blocks;  // The pacer has cut them off for a further pull.
    wire::PullBlocksRequest body;
    std::vector<Write> writes;
  };

  void open_channel() override;
  void on_replaced() override { set_result(wire::Result::kBusy); }
  void on_reply(const wire::Frame& frame) override;
  void on_reset() override { set_result(wire::Result::kSourceFailed); }
  void on_health_change() override { request_step(); }

  void advance_state();
  transport::ChannelTarget make_source_target() const;
  bool has_source_failed();
  bool is_paced() const { return (header_.flags & wire::kVolumeClassFlags) == 0; }
  Transfer& acquire_transfer();
  void pace_transfer(Transfer& transfer, std::uint32_t paced_block_count);
  void enqueue_writes(Transfer& transfer, std::uint32_t charged_block_count);
  void handle_blocks(Transfer& transfer, const wire::Frame& frame);
  Write make_write(std::uint64_t first_block, std::span<const wire::ReceivedBlock> blocks);

  transport::ChannelTarget source_;
  transport::Channel channel_;
  TimePoint open_deadline_ = kNever;
  std::array<Transfer, 8> transfers_;
  std::optional<wire::Result> result_;
};

}  // namespace keel::shard
