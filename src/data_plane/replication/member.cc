#include "data_plane/replication/member.h"

#include <utility>

namespace keel::replication {
namespace {

using wire::Result;

bool fits_tail(std::size_t write_count, std::uint32_t block_count, const Extent& extent) {
  return write_count < kTailWriteCountMax &&
         block_count + extent.get_data_block_count() <= kTailBlockCountMax;
}

// Twice the volume's limit, because the member may not have heard of the latest deletions.
bool is_within_snapshot_limit(const store::MemberStore& store, const Extent& extent) {
  return extent.kind != ExtentKind::kSnapshot ||
         store.get_snapshot_count() < 2 * std::size_t{kSnapshotCountMax};
}

}  // namespace

wire::MemberStatus Member::get_status() const {
  return {.promised_view_id = get_state().promised_view_id,
          .accepted_view_id = get_state().accepted_view_id,
          .last_sequence = get_last_sequence(),
          .is_confirmed = is_confirmed_};
}

std::optional<std::size_t> Member::find_tail_index(Sequence sequence) const {
  for (std::size_t index = 0; index < store_.get_tail_size(); ++index) {
    const Extent& extent = store_.get_tail_extent(index);
    if (extent.sequence == sequence && extent.kind == ExtentKind::kData) return index;
  }
  return std::nullopt;
}

bool Member::apply_header(const wire::FrameHeader& header) {
  const MemberState& state = get_state();
  const bool is_new_view = header.view_id > state.promised_view_id;
  if (is_new_view) {
    store_.raise_promise(header.view_id);
    if (std::exchange(staging_, {}).write_count > 0) store_.discard_staged();
  }
  if (header.delta_base > state.settled_through) store_.settle(header.delta_base);
  if (header.settled_through > state.settled_through) store_.settle(header.settled_through);
  if (header.delta_base > state.delta_base) store_.raise_delta_base(header.delta_base);
  return is_new_view;
}

Result Member::append(ViewId view_id, Sequence previous_sequence, Write write) {
  if (view_id != get_state().accepted_view_id || previous_sequence != get_last_sequence()) {
    return Result::kBehind;
  }
  if (write.extent.sequence <= previous_sequence ||
      !is_within_snapshot_limit(store_, write.extent) ||
      !fits_tail(store_.get_tail_size(), store_.get_tail_block_count(), write.extent)) {
    return Result::kInvalid;
  }
  return store_.append(std::move(write)) ? Result::kOk : Result::kNoSpace;
}

Result Member::stage(ViewId view_id, Write write) {
  const Extent extent = write.extent;
  if (view_id == get_state().accepted_view_id || extent.sequence <= staging_.last_sequence ||
      !is_within_snapshot_limit(store_, extent) ||
      !fits_tail(staging_.write_count, staging_.block_count, extent)) {
    return Result::kInvalid;
  }
  if (!store_.stage(std::move(write))) return Result::kNoSpace;
  ++staging_.write_count;
  staging_.block_count += extent.get_data_block_count();
  staging_.last_sequence = extent.sequence;
  return Result::kOk;
}

Result Member::accept(const wire::FrameHeader& header, const wire::AcceptRequest& request) {
  // A repeated accept must not discard the writes that were appended since the first.
  if (header.view_id == get_state().accepted_view_id) return Result::kOk;
  if (request.staged_write_count != staging_.write_count) return Result::kInvalid;
  skip_forwarded_writes(header, request.forwarded_range);
  if (get_state().settled_through < header.settled_through) return Result::kBehind;
  store_.accept_view(header.view_id);
  staging_ = {};
  mark_confirmed();  // It has the holder's whole history now.
  return Result::kOk;
}

void Member::skip_forwarded_writes(const wire::FrameHeader& header,
                                   const wire::SequenceRange& range) {
  if (get_state().settled_through >= range.after_sequence &&
      range.last_sequence <= header.settled_through) {
    store_.advance(range.last_sequence);
  }
}

void Member::leave_quorum(ViewId view_id) {
  const ViewId accepted_view_id = get_state().accepted_view_id;
  if (view_id > accepted_view_id && store_.get_tail_size() > 0 && staging_.write_count == 0) {
    store_.accept_view(accepted_view_id);
  }
}

// A shorter tail in the same view would look like a rollback, and the quorum's own view would make
// the replica look current. So it records the view before that one, which no takeover can choose.
//
// The witness has no second copy of the writes up to delta_base, so those must be settled here.
void Member::discard_stale_tail(const wire::FrameHeader& header) {
  const ViewId previous_view_id{to_integer(header.view_id) - 1};
  if (previous_view_id > get_state().accepted_view_id && store_.get_tail_size() > 0 &&
      staging_.write_count == 0 && get_state().settled_through >= header.delta_base) {
    store_.accept_view(previous_view_id);
  }
}

Result Member::check_read(const wire::FrameHeader& header) const {
  if (is_witness()) return Result::kInvalid;
  return get_state().settled_through < header.settled_through ? Result::kBehind : Result::kOk;
}

Result Member::check_pull(Sequence after_sequence) const {
  return is_witness() && after_sequence < get_state().delta_base ? Result::kBehind : Result::kOk;
}

Sequence Member::get_last_sequence() const {
  const std::size_t tail_size = store_.get_tail_size();
  return tail_size == 0 ? get_state().settled_through
                        : store_.get_tail_extent(tail_size - 1).sequence;
}

}  // namespace keel::replication
