#include "data_plane/shard/read_requests.h"

#include <algorithm>
#include <numeric>

#include "data_plane/shard/damage_report.h"
#include "data_plane/shard/origin.h"

namespace keel::shard {

using wire::MessageType;
using wire::Result;

void ReadRequest::start(const wire::Frame& frame) {
  if (header_.type == MessageType::kReadTail) {
    if (admit(true, kChunkBlockCount)) {
      enqueue(get_context().options.cost_model.get_read_cost(kChunkBlockCount), 1);
    }
    return;
  }
  const bool is_valid =
      header_.type == MessageType::kRead ? parse_range(frame) : parse_block_indexes(frame);
  if (admit(is_valid, read_.block_count))
    enqueue(get_context().get_read_cost(read_), read_.block_count);
}

bool ReadRequest::parse_range(const wire::Frame& frame) {
  const auto range = wire::read_body<wire::ReadRequest>(frame);
  if (!range || !wire::is_valid_extent({Sequence{1}, range->first_block, range->block_count},
                                       session_->stripe_block_count)) {
    return false;
  }
  read_.block_count = range->block_count;
  std::iota(read_.block_indexes.data(), read_.block_indexes.data() + read_.block_count,
            range->first_block);
  return true;
}

bool ReadRequest::parse_block_indexes(const wire::Frame& frame) {
  wire::BodyReader reader{frame.body};
  wire::PullBlocksRequest body;
  if (!reader.read(body)) return false;
  const std::size_t count = reader.count_remaining<std::uint64_t>();
  if (count == 0 || count > kChunkBlockCount) return false;
  after_sequence_ = body.after_sequence;
  read_.layer = body.layer;
  read_.block_count = count;
  const std::span indexes{read_.block_indexes.data(), count};
  return reader.read_array(indexes) && indexes.back() < kStripeBlockCountMax &&
         std::ranges::adjacent_find(indexes, std::greater_equal{}) == indexes.end();
}

void ReadRequest::execute() {
  replication::Member& protocol = get_member().get_protocol();
  if (header_.type == MessageType::kReadTail) {
    const auto tail_index = protocol.find_tail_index(Sequence{header_.request_id});
    if (!tail_index) return finish_with_status(Result::kBehind);
    return protocol.get_store().read_tail(*tail_index, read_);
  }
  const Result result =
      source_.select_member(*session_, header_, is_repair() ? read_.layer : Sequence{});
  if (result != Result::kOk) return finish_with_status(result);
  ++get_context().statistics.read_count;
  read_.layer = source_.select_layer(read_.layer);
  source_.get_member().get_store().read(read_);
}

void ReadRequest::send_blocks() {
  HostedMember& member = get_member();
  if (member.is_deleted()) return finish_with_status(Result::kUnknownMember);
  get_context().charge_read(get_flow(), read_, *this);
  if (header_.type != MessageType::kReadTail) {
    if (!source_.can_send(std::span{read_.blocks}.first(read_.block_count)))
      return finish_with_status(Result::kBehind);
    report_damage(get_context(), source_.get_member(), read_,
                  is_repair() ? Finder::kRepair : Finder::kReader);
  }
  const bool is_pull = header_.type == MessageType::kPullBlocks;
  // A witness may have dropped blocks during the read.
  if (is_pull && member.get_protocol().check_pull(after_sequence_) != Result::kOk) {
    return finish_with_status(Result::kBehind);
  }
  session_->copy_member_state(header_);
  source_.copy_partial_state(header_);
  std::array<Bytes, kChunkBlockCount> data;
  std::size_t data_block_count = 0;
  for (std::uint32_t index = 0; index < read_.block_count; ++index) {
    const BlockState state = read_.blocks[index].state;
    if (state == BlockState::kCorrupt && !is_pull) {
      return finish(Result::kCorrupt, {get_object_bytes(read_.blocks[index])});
    }
    if (state == BlockState::kData) data[data_block_count++] = read_.data.get_block(index);
  }
  if (is_pull) get_context().statistics.sync_sent_bytes += data_block_count * kBlockBytes;
  Buffer blocks;
  if (data_block_count == read_.data.get_block_count()) {
    blocks = read_.data.share();
  } else if (data_block_count > 0) {
    blocks = get_context().buffer_pool.allocate(data_block_count);
    for (std::size_t index = 0; index < data_block_count; ++index)
      std::memcpy(blocks.get_block(index).data(), data[index].data(), kBlockBytes);
  }
  finish(Result::kOk, {std::as_bytes(std::span{read_.blocks.data(), read_.block_count})}, blocks);
}

void ListRequest::start(const wire::Frame& frame) {
  const auto body = wire::read_body<wire::ListRequest>(frame);
  // A sync may have started before the volume grew, so the size does not bound a listing.
  const bool is_valid =
      body && body->first_block < body->end_block && body->end_block <= kStripeBlockCountMax;
  if (!admit(is_valid, 1)) return;
  after_sequence = body->after_sequence;
  first_block = body->first_block;
  end_block = body->end_block;
  requested_layer_ = body->layer;
  enqueue(get_context().get_list_cost(), 1);
}

void ListRequest::execute() {
  const Result result = source_.select_member(*session_, header_, requested_layer_);
  if (result != Result::kOk) return finish_with_status(result);
  replication::Member& protocol = source_.get_member().get_protocol();
  layer = source_.select_layer(layer);
  // The listing is complete only for what is settled when it starts.
  session_->copy_member_state(header_);
  store::MemberStore& store = protocol.get_store();
  if (header_.type == MessageType::kPullList) {
    layer = requested_layer_ == Sequence{} ? get_successor(after_sequence)
                                           : source_.select_layer(requested_layer_);
    reply_.snapshot = store.select_snapshot(layer);
    if (protocol.is_witness()) {
      reply_.dropped_through =
          std::max(store.get_state().delta_base, store.get_record().origin.sequence);
    }
  } else if (store.get_snapshot_count() > 0 && !source_.is_partial()) {
    reply_.snapshot = store.describe_snapshot(store.get_snapshot_count() - 1);
  }
  store.list(*this);
}

void ListRequest::on_completion() {
  get_context().charge_read(get_flow(), *this, *this);
  if (header_.type == MessageType::kPullList) ++get_context().statistics.sync_sent_listing_count;
  HostedMember& member = get_member();
  if (member.is_deleted()) return finish_with_status(Result::kUnknownMember);
  const bool must_be_complete = requested_layer_ == Sequence{} && !source_.is_partial();
  if (!source_.can_send(extents) ||
      (must_be_complete && member.get_protocol().check_pull(after_sequence) != Result::kOk)) {
    return finish_with_status(Result::kBehind);
  }
  source_.copy_partial_state(header_);
  const std::optional<wire::CorruptionId> corruption_id =
      report_damage(get_context(), source_.get_member(), *this, Finder::kReader);
  if (corruption_id && header_.type == MessageType::kList) {
    return finish(Result::kCorrupt,
                  {get_object_bytes(wire::make_corrupt_block_info({}, *corruption_id))});
  }
  reply_.corruption_id = corruption_id.value_or(wire::CorruptionId{});
  if (!start_base_listing()) send_extents();
}

bool ListRequest::start_base_listing() {
  // The holder needs whole trims to combine two partial listings.
  if (header_.type != MessageType::kList || after_sequence == Sequence{} || source_.is_partial())
    return false;
  const auto trim = std::ranges::find(extents, ExtentKind::kTrim, &Extent::kind);
  if (trim == extents.end()) return false;
  store::MemberStore* const replica =
      find_snapshot_replica(get_context().store, get_member().get_store(), after_sequence);
  if (replica == nullptr) return false;
  base_.layer = after_sequence;
  base_.first_block = trim->first_block;
  base_.end_block = next_block;
  replica->list(base_);
  return true;
}

void ListRequest::clip_trims_to_base() {
  get_context().charge_read(get_flow(), base_, *this);
  next_block = base_.next_block;
  std::erase_if(base_.extents,
                [](const Extent& extent) { return extent.kind == ExtentKind::kTrim; });
  const auto add_part = [&](Extent extent, std::uint64_t first, std::uint64_t end) {
    end = std::min(end, extent.get_end_block());
    extent.first_block = std::max(first, extent.first_block);
    extent.block_count = end - extent.first_block;
    if (extent.first_block < end) extents.push_back(extent);
  };
  for (const Extent& extent : std::exchange(extents, {})) {
    if (extent.kind != ExtentKind::kTrim) {
      add_part(extent, 0, next_block);
      continue;
    }
    for (auto data = std::ranges::upper_bound(base_.extents, extent.first_block, {},
                                              &Extent::get_end_block);
         data != base_.extents.end() && data->first_block < extent.get_end_block(); ++data) {
      add_part(extent, data->first_block, data->get_end_block());
    }
  }
  if (extents.size() > kListedExtentCountMax) {
    next_block = extents[kListedExtentCountMax].first_block;
    extents.resize(kListedExtentCountMax);
  }
  send_extents();
}

void ListRequest::send_extents() {
  reply_.next_block = next_block;
  finish(Result::kOk, {get_object_bytes(reply_), std::as_bytes(std::span{extents})});
}

}  // namespace keel::shard
