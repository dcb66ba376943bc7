#include "data_plane/shard/pull_request.h"

#include <algorithm>

namespace keel::shard {
namespace {

using wire::MessageType;
using wire::Result;

constexpr Duration kOpenTimeout = 2s;

}  // namespace

PullRequest::PullRequest(Session& session, const wire::FrameHeader& header)
    : Request(session, header),
      timer_([this] { advance_state(); }),
      channel_(session.context.peer_pool, *this) {
  for (Transfer& transfer : transfers_) transfer.request = this;
}

PullRequest::~PullRequest() {
  for (Transfer& transfer : transfers_) get_context().pull_pacer.release(transfer);
}

void PullRequest::start(const wire::Frame& frame) {
  // Its buffers count as credit, so a client cannot start pulls without bound.
  const std::uint32_t credit = transfers_.size() * kChunkBlockCount;
  if (!admit(wire::BodyReader{frame.body}.read(body_), credit)) return;
  source_ = make_source_target();
  if ((header_.flags & wire::kFlagUrgent) != 0) return open_channel();
  const bool is_sync = header_.type == MessageType::kSync;
  get_context().pull_admission.enqueue(*this, is_sync ? &get_member().waiting_sync : nullptr);
}

// The ticket belongs to the session's present capability, which may change before the admission.
transport::ChannelTarget PullRequest::make_source_target() const {
  const wire::PullScope scope = wire::get_pull_scope(header_);
  const wire::Digest signature =
      wire::sign_capability(session_->context.options.node_key, session_->capability);
  return {
      .endpoint = body_.source_endpoint,
      .member_id = body_.source_id,
      .capability = session_->capability,
      .signature = wire::mask_pull_ticket(body_.masked_ticket, signature, body_.source_id, scope),
      .pull_scope = scope};
}

void PullRequest::open_channel() {
  ShardContext& context = get_context();
  channel_.open(source_);
  open_deadline_ = context.timers.get_time() + kOpenTimeout;
  request_step();
}

void PullRequest::advance_state() {
  if (const Result result = check_member(); result != Result::kOk) set_result(result);
  if (session_->is_closed || has_source_failed()) set_result(Result::kSourceFailed);
  if (result_ || channel_.is_open()) get_context().pull_admission.release(*this);
  if (!result_ && channel_.is_open()) advance();
  // The pulls from a source whose device hangs must not use up the limit that all sources share.
  if (channel_.get_health() == transport::Health::kHungMedia) {
    for (Transfer& transfer : transfers_)
      if (transfer.state == Transfer::State::kSent) get_context().pull_pacer.release(transfer);
  }
  if (!result_) return;

  channel_.close();
  const auto is_storing = [](const Transfer& transfer) {
    return transfer.state == Transfer::State::kStoring;
  };
  if (has_pending_operation() || std::ranges::any_of(transfers_, is_storing)) return;
  if (*result_ == Result::kStaleView) return finish_with_status(*result_);
  session_->copy_member_state(header_);
  if (reply_state_) header_.settled_through = reply_state_->settled_through;
  finish(*result_, {get_object_bytes(reply_)});
}

bool PullRequest::has_source_failed() {
  if (result_) return false;
  if (channel_.is_open()) return channel_.get_health() >= transport::Health::kSilent;
  // The connection may be in its backoff after an earlier failure, so kUnreachable is not final
  // yet.
  TimerQueue& timers = get_context().timers;
  timers.schedule(timer_, open_deadline_);
  return timers.get_time() >= open_deadline_ ||
         channel_.get_health() == transport::Health::kRefused;
}

void PullRequest::set_result(Result result) {
  if (result_) return;
  result_ = result;
  request_step();
}

bool PullRequest::can_pull() const {
  return std::ranges::count(transfers_, Transfer::State::kFree, &Transfer::state) > 0;
}

bool PullRequest::is_pulling() const {
  return std::ranges::count(transfers_, Transfer::State::kFree, &Transfer::state) <
         std::ssize(transfers_);
}

PullRequest::Transfer& PullRequest::acquire_transfer() {
  Transfer& transfer = *std::ranges::find(transfers_, Transfer::State::kFree, &Transfer::state);
  transfer.state = Transfer::State::kWaiting;
  return transfer;
}

void PullRequest::pull_blocks(std::span<const std::uint64_t> blocks,
                              const wire::PullBlocksRequest& body) {
  Transfer& transfer = acquire_transfer();
  transfer.blocks.assign(blocks.begin(), blocks.end());
  transfer.body = body;
  pace_transfer(transfer, blocks.size());
}

void PullRequest::store_trims(std::deque<Extent>& trims) {
  while (!trims.empty() && can_pull()) {
    Transfer& transfer = acquire_transfer();
    transfer.blocks.clear();
    for (; !trims.empty() && transfer.writes.size() < kChunkBlockCount; trims.pop_front())
      transfer.writes.push_back({.extent = trims.front()});
    transfer.cost =
        std::ssize(transfer.writes) * get_context().options.cost_model.get_write_cost(0);
    pace_transfer(transfer, transfer.writes.size());
  }
}

void PullRequest::pace_transfer(Transfer& transfer, std::uint32_t paced_block_count) {
  if (!is_paced()) return transfer.send_request(paced_block_count, /*is_reserved=*/false);
  get_context().pull_pacer.enqueue(transfer, paced_block_count);
}

void PullRequest::enqueue_writes(Transfer& transfer, std::uint32_t charged_block_count) {
  transfer.state = Transfer::State::kStoring;
  transfer.block_count = charged_block_count;
  get_context().enqueue_background(get_member(), get_flow(), transfer);
}

void PullRequest::Transfer::send_request(std::uint32_t paced_block_count, bool is_reserved) {
  if (request->result_) return;
  if (blocks.empty()) {
    if (request->check_member() != Result::kOk) return request->request_step();
    return request->enqueue_writes(*this, writes.size());
  }
  state = State::kSent;
  remaining_blocks.assign(blocks.begin() + paced_block_count, blocks.end());
  blocks.resize(paced_block_count);
  if (request->channel_.get_health() == transport::Health::kHungMedia) request->request_step();
  request->send_to_source(
      {.type = MessageType::kPullBlocks,
       .is_reserved = is_reserved,
       .credit = static_cast<std::uint8_t>(blocks.size()),
       .request_id = static_cast<std::uint64_t>(this - request->transfers_.data())},
      {get_object_bytes(body), std::as_bytes(std::span{blocks})});
}

// The pull repeats the holder's header, so the source settles that far even if the holder's own
// message to it is still on its way.
void PullRequest::send_to_source(wire::FrameHeader header, std::initializer_list<Bytes> body) {
  header.flags = header_.flags & wire::kVolumeClassFlags;
  header.view_id = header_.view_id;
  header.settled_through = header_.settled_through;
  header.delta_base = header_.delta_base;
  channel_.send(header, body);
}

void PullRequest::on_reply(const wire::Frame& frame) {
  request_step();
  const wire::FrameHeader& header = frame.header;
  if (result_ || header.type == MessageType::kOpen || check_member() != Result::kOk) return;
  if (header.view_id != header_.view_id) return set_result(Result::kSourceFailed);
  // After a witness has refused, its delta_base lets the next sync start high enough.
  get_member().get_protocol().apply_header(header);
  if (header.result != Result::kOk) return set_result(Result::kSourceFailed);
  if (header.type == MessageType::kPullList) return handle_list_reply(frame);
  if (header.type != MessageType::kPullBlocks || header.request_id >= transfers_.size() ||
      transfers_[header.request_id].state != Transfer::State::kSent) {
    return set_result(Result::kSourceFailed);
  }
  handle_blocks(transfers_[header.request_id], frame);
}

void PullRequest::handle_blocks(Transfer& transfer, const wire::Frame& frame) {
  get_context().pull_pacer.record_reply(transfer);
  wire::ReceivedBlocks blocks;
  const std::size_t count = transfer.blocks.size();
  if (!wire::parse_blocks(frame, count, blocks)) return set_result(Result::kSourceFailed);
  const qos::CostModel& cost_model = get_context().options.cost_model;
  transfer.cost = {};
  // Consecutive data blocks of one write are stored as one.
  for (std::size_t first = 0, end = 1; first < count; first = end++) {
    const BlockInfo& info = blocks[first].info;
    while (end < count && info.state == BlockState::kData &&
           blocks[end].info.state == BlockState::kData &&
           blocks[end].info.sequence == info.sequence &&
           transfer.blocks[end] == transfer.blocks[end - 1] + 1) {
      ++end;
    }
    if (info.sequence == Sequence{} ||
        (info.state == BlockState::kCorrupt &&
         !handle_corrupt_source(transfer.blocks[first], wire::CorruptionId{info.checksum}))) {
      continue;
    }
    transfer.writes.push_back(make_write(transfer.blocks[first], {&blocks[first], end - first}));
    transfer.cost += cost_model.cpu_write.get_cost(end - first);
  }
  // The store gives the blocks consecutive addresses, so they share a device request.
  transfer.cost = std::max(transfer.cost, cost_model.get_write_cost(count));
  reply_.pulled_block_count += count;
  enqueue_writes(transfer, count);
}

Write PullRequest::make_write(std::uint64_t first_block,
                              std::span<const wire::ReceivedBlock> blocks) {
  const BlockInfo& info = blocks.front().info;
  Write write{.extent = {info.sequence, first_block, blocks.size()}};
  if (info.state == BlockState::kZero) {
    write.extent.kind = ExtentKind::kTrim;
  } else if (info.state == BlockState::kCorrupt) {
    write.extent.kind = ExtentKind::kLost;
  } else {
    write.data =
        get_context().buffer_pool.copy({blocks.front().data.data(), blocks.size() * kBlockBytes});
    std::ranges::transform(blocks, write.checksums.begin(),
                           [](const wire::ReceivedBlock& block) { return block.info.checksum; });
    write.is_verified = std::ranges::none_of(blocks, &wire::ReceivedBlock::is_image_block);
  }
  return write;
}

void PullRequest::Transfer::start_work() {
  for (Write& write : writes) {
    if (request->get_member().is_deleted()) break;
    request->get_context().statistics.synced_bytes += write.data.get_bytes().size();
    if (!request->store_write(std::move(write))) request->set_result(Result::kNoSpace);
  }
  writes.clear();
  if (!request->get_member().is_deleted()) {
    request->get_context().charge_write(request->get_flow(), request->get_member(), *this);
  }
  // While growth lags, the space that is left is for the volumes' reserved writes.
  ShardContext& context = request->get_context();
  if (phase != qos::Phase::kWeight)
    context.pull_pacer.pause(block_count * context.store.get_growth_delay());
  context.dispatcher.wait_for_commit(*this);
}

void PullRequest::Transfer::on_commit() {
  request->get_context().dispatcher.release(*this);
  request->get_context().pull_pacer.release(*this);
  request->request_step();
  state = remaining_blocks.empty() ? State::kFree : State::kWaiting;
  if (state == State::kFree) return;
  blocks = std::exchange(remaining_blocks, {});
  request->pace_transfer(*this, blocks.size());
}

}  // namespace keel::shard
