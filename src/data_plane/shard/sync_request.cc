#include "data_plane/shard/sync_request.h"

#include <algorithm>

#include "data_plane/shard/origin.h"

namespace keel::shard {
namespace {

using wire::Result;

// The next listing starts while this many blocks remain to be pulled, so the pipeline stays full.
constexpr std::size_t kMissingBlockCountLow = 128;

}  // namespace

SyncRequest::SyncRequest(Session& session, const wire::FrameHeader& header)
    : PullRequest(session, header),
      sync_number_(++session.member->sync_count),
      local_list_(session.context, timer_) {}

void SyncRequest::start(const wire::Frame& frame) {
  store::MemberStore& member = get_member().get_store();
  get_context().members.fork_member(member);
  // A read-only clone has no space booked for a copy, so it waits for its parent's replica.
  if (session_->capability.is_read_only != 0 && lacks_origin(member))
    return finish_with_status(Result::kBehind);
  // This sync would not pull what the previous one has imported, although a crash may undo that.
  if (get_member().is_importing) return finish_with_status(Result::kBusy);
  if ((header_.flags & wire::kFlagUrgent) == 0 && !get_member().get_protocol().is_witness())
    family_.emplace(get_context(), get_member(), timer_);
  // After forwarded writes, this sync follows one that has completed, and has little left to copy.
  if (const auto body = wire::read_body<wire::PullRequest>(frame);
      body && (header_.flags & wire::kVolumeClassFlags) == 0 &&
      body->forwarded_range.after_sequence == body->forwarded_range.last_sequence) {
    ForwardLimit::add_sync(*this, get_member().preemptible_sync, get_context().timers.get_time());
  }
  PullRequest::start(frame);
}

void SyncRequest::on_preempted() {
  if (!CommitWaiter::is_linked()) set_result(Result::kBusy);
}

// The parent's replica may have arrived while this sync waited.
void SyncRequest::start_first_pass() {
  has_started_pass_ = true;
  get_context().members.fork_member(get_member().get_store());
  replication::Member& member = get_member().get_protocol();
  member.skip_forwarded_writes(header_, body_.forwarded_range);
  start_pass(member.get_state().settled_through);
}

void SyncRequest::start_pass(Sequence after_sequence) {
  after_sequence_ = after_sequence;
  complete_through_ = Sequence{UINT64_MAX};
  snapshot_id_ = {};
  listed_end_ = 0;
  if (family_) family_->start_pass(after_sequence);
}

void SyncRequest::advance() {
  if (CommitWaiter::is_linked()) return;
  if (is_superseded()) return set_result(Result::kBusy);
  if (!has_started_pass_) {
    if (family_ && !family_->has_turn()) return;
    start_first_pass();
  }
  // The import starts with the source's first listing, which tells where the pass ends.
  if (family_ && listed_end_ > 0 && !family_->import_through(complete_through_)) return;
  if (has_local_listing_ && !local_list_.is_pending()) compare_listings();
  if (has_result()) return;
  store_trims(missing_trims_);  // First, because they may free the space that the blocks need.
  pull_missing_blocks();
  if (is_source_listing_ || has_local_listing_ ||
      missing_blocks_.size() + missing_trims_.size() > kMissingBlockCountLow)
    return;
  if (!source_extents_.empty() || listed_end_ < kStripeBlockCountMax) return start_next_listing();
  if (is_pulling()) return;
  if (has_skipped_blocks_) return set_result(Result::kCorrupt);

  if (snapshot_id_ != SnapshotId{}) {
    get_member().get_store().advance_to_snapshot(
        make_snapshot_marker(snapshot_id_, complete_through_));
    // Within the recovery budget, the passes might never catch up with new snapshots.
    if (complete_through_ > header_.settled_through) header_.flags |= wire::kFlagCatchUp;
    start_pass(complete_through_);
    return start_next_listing();
  }
  get_member().get_store().advance(complete_through_);
  get_member().syncing_bytes = 0;
  reply_state_ = get_member().get_protocol().get_state();
  get_context().dispatcher.wait_for_commit(*this);
}

void SyncRequest::on_commit() {
  set_result(Result::kOk);
  request_step();
}

// The sync advances to the source's settled_through, which may cover writes beyond the size in the
// sync's capability if the volume has grown since.
wire::ListRequest SyncRequest::make_list_request() const {
  return {after_sequence_, listed_end_, kStripeBlockCountMax};
}

void SyncRequest::start_next_listing() {
  if (source_extents_.empty()) {
    is_source_listing_ = true;
    return send_to_source({.type = wire::MessageType::kPullList},
                          {get_object_bytes(make_list_request())});
  }
  store::ListOperation& list = local_list_.get_operation();
  list.after_sequence = after_sequence_;
  list.first_block = source_extents_.front().first_block;
  list.end_block = source_extents_.back().get_end_block();
  list.omits_corrupt_pages = true;
  list.extents.clear();
  has_local_listing_ = true;
  local_list_.start(session_->member, get_flow());
}

void SyncRequest::handle_list_reply(const wire::Frame& frame) {
  const auto list = wire::parse_list(frame, make_list_request());
  if (!list || !std::exchange(is_source_listing_, false)) return set_result(Result::kSourceFailed);
  if (is_superseded()) return set_result(Result::kBusy);
  if (list->complete_through < complete_through_) {
    complete_through_ = list->complete_through;
    snapshot_id_ = list->snapshot.snapshot_id;
  }
  source_corruption_id_ = list->corruption_id;
  listed_end_ = list->next_block;
  if (family_) family_->import_through(complete_through_);
  reply_.listed_extent_count += list->extents.size();
  source_extents_.insert(source_extents_.end(), list->extents.begin(), list->extents.end());
}

void SyncRequest::compare_listings() {
  ++get_context().statistics.sync_listing_count;
  has_local_listing_ = false;
  const store::ListOperation& list = local_list_.get_operation();
  auto local = list.extents.begin();
  while (!source_extents_.empty() && source_extents_.front().first_block < list.next_block) {
    Extent& source = source_extents_.front();
    while (local != list.extents.end() && local->get_end_block() <= source.first_block) ++local;
    const std::uint64_t gap_end =
        local == list.extents.end() ? list.next_block : local->first_block;
    const bool is_in_gap = source.first_block < gap_end;
    Extent part = source;
    part.block_count =
        std::min(source.get_end_block(), is_in_gap ? gap_end : local->get_end_block()) -
        source.first_block;
    if (is_in_gap || local->sequence < source.sequence ||
        (local->kind == ExtentKind::kLost && source.kind == ExtentKind::kTrim))
      copy_extent(part);
    source.first_block += part.block_count;
    source.block_count -= part.block_count;
    if (source.block_count == 0) source_extents_.pop_front();
  }
}

void SyncRequest::copy_extent(const Extent& extent) {
  for (std::uint32_t index = 0; index < extent.get_data_block_count(); ++index) {
    missing_blocks_.push_back(extent.first_block + index);
  }
  if (extent.kind == ExtentKind::kTrim) missing_trims_.push_back(extent);
  const bool is_lost = extent.kind == ExtentKind::kLost &&
                       handle_corrupt_source(extent.first_block, source_corruption_id_);
  if (is_lost && !merge_write({.extent = extent})) set_result(Result::kNoSpace);
}

void SyncRequest::pull_missing_blocks() {
  while (!missing_blocks_.empty() && can_pull()) {
    std::array<std::uint64_t, kChunkBlockCount> blocks;
    const std::size_t count = std::min(blocks.size(), missing_blocks_.size());
    std::copy_n(missing_blocks_.begin(), count, blocks.begin());
    missing_blocks_.erase(missing_blocks_.begin(), missing_blocks_.begin() + count);
    pull_blocks({blocks.data(), count}, {after_sequence_, get_successor(after_sequence_)});
  }
}

// The pass skips the block and copies the others, so one timeout or round of repair serves for
// many.
bool SyncRequest::handle_corrupt_source(std::uint64_t block, wire::CorruptionId id) {
  if (wire::is_temporary(id)) {
    has_skipped_blocks_ = true;
    return false;
  }
  if (body_.lost_block != wire::kNoBlock && wire::is_covered_by(id, body_.lost_corruption_id))
    return true;
  has_skipped_blocks_ = true;
  if (reply_.corrupt_block == wire::kNoBlock ||
      wire::get_distance(reply_.corruption_id, id) < wire::kCorruptionIdCount / 2) {
    reply_.corrupt_block = block;
    reply_.corruption_id = id;
  }
  // The source must still know them all at the next sync.
  if (++corrupt_block_count_ == CorruptionIds::kRetainedCountMin / 2) set_result(Result::kCorrupt);
  return false;
}

bool SyncRequest::store_write(Write write) {
  get_member().syncing_bytes += write.data.get_bytes().size();
  const bool may_use_reserve =
      (header_.flags & wire::kFlagUrgent) != 0 || write.extent.kind != ExtentKind::kData;
  store::MemberStore& member = get_member().get_store();
  // A stale tail may itself occupy the reserve, and only the end of the sync frees it.
  // A chunk that would fit as a whole must also fit in the parts into which the pacer cuts it.
  const std::uint64_t tolerated_block_count =
      member.get_tail_block_count() + kChunkBlockCount - write.extent.get_data_block_count();
  return (may_use_reserve || !get_context().members.is_full(get_member(), tolerated_block_count)) &&
         merge_write(std::move(write));
}

// The source's fault may end, so the member reports the blocks that it stores as lost by itself.
bool SyncRequest::merge_write(Write write) {
  const bool is_merged = get_member().get_store().merge(std::move(write));
  get_context().members.collect_lost_ranges();
  return is_merged;
}

}  // namespace keel::shard
