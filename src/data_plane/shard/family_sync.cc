#include "data_plane/shard/family_sync.h"

#include <algorithm>
#include <tuple>

#include "data_plane/shard/shard_context.h"

namespace keel::shard {
namespace {

using store::ImportSource;

struct Relative {
  ImportSource source;
  // The lower these are, the fewer of the shared versions the relative has replaced.
  Sequence layer{};
  Sequence origin_sequence{};
};

bool is_better_source(const Relative& first, const Relative& second) {
  return std::tie(second.source.complete_through, first.layer, first.origin_sequence) <
         std::tie(first.source.complete_through, second.layer, second.origin_sequence);
}

}  // namespace

FamilySync::FamilySync(ShardContext& context, HostedMember& member, Timer& timer)
    : context_(context),
      member_(member),
      timer_(timer),
      lineage_(context.members.get_lineage(member.get_store())) {
  member_id = member.get_store().get_record().member_id;
  // This also ends a waiting sync of the same member, which returns its credit.
  start_pass(member.get_store().get_state().settled_through);
  context.family_syncs.push_back(*this);
}

FamilySync::~FamilySync() {
  unlink();
  wake_waiting_syncs();
}

bool FamilySync::has_turn() {
  const auto is_copying_shared_writes = [&](const FamilySync& other) {
    return lineage_.find_shared_sequence(other.lineage_) >
           std::max(after_sequence, other.after_sequence);
  };
  auto& syncs = context_.family_syncs;
  is_waiting_ = std::any_of(syncs.begin(), syncs.iterator_to(*this), is_copying_shared_writes);
  return !is_waiting_;
}

void FamilySync::start_pass(Sequence sequence) {
  after_sequence = sequence;
  next_block = 0;
  wake_waiting_syncs();
}

bool FamilySync::import_through(Sequence sequence) {
  if (is_importing_) return false;
  first_block = std::exchange(next_block, kStripeBlockCountMax);
  if (first_block == kStripeBlockCountMax) return true;
  sources = select_sources(sequence);
  if (sources.empty() || context_.members.is_full(member_)) return true;
  member_.is_importing = is_importing_ = true;
  inherit_damage();
  context_.store.import_blocks(*this);
  return false;
}

void FamilySync::on_completion() {
  member_.is_importing = is_importing_ = false;
  inherit_damage();  // A repair may have checked the member before the import took effect.
  context_.timers.schedule(timer_, kImmediately);
}

void FamilySync::inherit_damage() {
  if (member_.is_deleted()) return;
  for (const ImportSource& source : sources)
    context_.members.get_damage_table().inherit_damage(member_id, source.member_id);
}

// Each relative has overwritten other blocks, so a few together have nearly all shared versions.
std::vector<ImportSource> FamilySync::select_sources(Sequence sequence) const {
  std::vector<Relative> relatives;
  for (const store::MemberStore* const member : context_.store.list_members()) {
    const MemberRecord& record = member->get_record();
    if (record.role != MemberRole::kReplica) continue;
    const Sequence shared_through =
        std::min(sequence, lineage_.find_shared_sequence(context_.members.get_lineage(*member)));
    if (shared_through <= after_sequence || member->get_allocated_block_count() == 0) continue;
    // A read-only clone may have a snapshot whose writes its parent has since lost in a salvage.
    if (context_.members.may_be_read_only(*member)) continue;
    const Sequence snapshot_sequence = member->select_snapshot(shared_through).sequence;
    relatives.push_back({{record.member_id, shared_through,
                          std::min(shared_through, member->get_state().settled_through)},
                         snapshot_sequence == Sequence{} ? kLiveLayer : snapshot_sequence,
                         record.origin.sequence});
  }
  std::ranges::stable_sort(relatives, is_better_source);

  // The last source is one that has less. A clone of an older snapshot has versions that the parent
  // overwrote before the others were cloned.
  std::vector<ImportSource> selected;
  for (const Relative& relative : relatives) {
    if (selected.size() + 1 < kSourceCountMax ||
        relative.source.complete_through < selected.front().complete_through)
      selected.push_back(relative.source);
    if (selected.size() == kSourceCountMax) break;
  }
  return selected;
}

void FamilySync::wake_waiting_syncs() {
  for (FamilySync& sync : context_.family_syncs)
    if (sync.is_waiting_) context_.timers.schedule(sync.timer_, kImmediately);
}

}  // namespace keel::shard
