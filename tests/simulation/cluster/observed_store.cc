#include "simulation/cluster/observed_store.h"

#include <array>
#include <functional>
#include <utility>

namespace keel::simulation {
namespace {

class ObservedMember final : public store::MemberStore {
 public:
  ObservedMember(Context& context, HostId host, store::MemberStore& member)
      : context_(context), host_(host), member_(member) {}

  const MemberRecord& get_record() const override { return member_.get_record(); }
  const MemberState& get_state() const override { return member_.get_state(); }
  std::uint64_t get_allocated_block_count() const override {
    return member_.get_allocated_block_count();
  }
  std::uint64_t take_dirtied_page_count() override { return member_.take_dirtied_page_count(); }
  Duration get_write_delay() const override { return member_.get_write_delay(); }
  std::size_t get_tail_size() const override { return member_.get_tail_size(); }
  const Extent& get_tail_extent(std::size_t index) const override {
    return member_.get_tail_extent(index);
  }
  std::uint32_t get_tail_block_count() const override { return member_.get_tail_block_count(); }

  void raise_promise(ViewId view_id) override {
    if (get_epoch(view_id) > get_epoch(get_state().promised_view_id) && get_tail_size() > 0) {
      context_.record_probe(Probe::kTakeoverWithTail, host_);
    }
    member_.raise_promise(view_id);
    record_event(Probe::kPromiseRaised, "promise");
  }

  bool append(Write write) override {
    if (write.extent.kind == ExtentKind::kSnapshot)
      context_.record_probe(is_witness() ? Probe::kWitnessMarker : Probe::kReplicaMarker, host_);
    return apply_write(&MemberStore::append, std::move(write), "append",
                       is_witness() ? Probe::kWitnessAppend : Probe::kReplicaAppend);
  }
  bool stage(Write write) override {
    return apply_write(&MemberStore::stage, std::move(write), "stage", Probe::kWriteStaged);
  }
  bool merge(Write write) override {
    return apply_write(&MemberStore::merge, std::move(write), "merge",
                       is_witness() ? Probe::kWitnessMerge : Probe::kReplicaMerge);
  }
  bool repair(Write write, Sequence layer) override {
    context_.repaired_extents.push_back(write.extent);
    const auto repair_layer = [layer](MemberStore& member, Write copy) {
      return member.repair(std::move(copy), layer);
    };
    return apply_write(repair_layer, std::move(write), "repair",
                       layer == kLiveLayer ? Probe::kBlockRepaired : Probe::kSnapshotRepaired);
  }

  std::size_t get_snapshot_count() const override { return member_.get_snapshot_count(); }
  SnapshotSummary describe_snapshot(std::size_t index) const override {
    return member_.describe_snapshot(index);
  }
  std::size_t find_layer_index(Sequence layer) const override {
    return member_.find_layer_index(layer);
  }

  bool has_many_waiting_repairs(Sequence layer) const override {
    return member_.has_many_waiting_repairs(layer);
  }
  bool has_pending_fork() const override { return member_.has_pending_fork(); }
  bool has_repairs(Sequence layer) const override { return member_.has_repairs(layer); }
  const SnapshotRetention& get_retention() const override { return member_.get_retention(); }

  void set_retention(const SnapshotRetention& retention) override {
    const std::size_t previous_count = get_snapshot_count();
    member_.set_retention(retention);
    if (get_snapshot_count() < previous_count)
      record_event(Probe::kSnapshotDeleted, "delete snapshot");
  }

  void fork_from(MemberStore& parent) override {
    const Sequence previous = get_state().settled_through;
    member_.fork_from(static_cast<ObservedMember&>(parent).member_);
    if (get_state().settled_through != previous) record_event(Probe::kCloneForked, "fork");
  }

  void advance_to_snapshot(const Extent& marker) override {
    member_.advance_to_snapshot(marker);
    record_event(Probe::kSnapshotCopied, "advance to", &marker);
  }

  void settle(Sequence sequence) override {
    const Sequence previous = get_state().settled_through;
    const std::size_t write_count = context_.settled_writes.size();
    for (std::size_t index = 0; index < get_tail_size(); ++index) {
      const Extent& extent = get_tail_extent(index);
      if (extent.sequence > sequence) break;
      if (extent.kind == ExtentKind::kData)
        context_.settled_writes.emplace_back(get_record().volume_id, get_record().stripe_index,
                                             extent);
    }
    member_.settle(sequence);
    if (get_state().settled_through == previous) return context_.settled_writes.resize(write_count);
    trace_event("settle");
  }

  void advance(Sequence sequence) override {
    const bool is_higher = sequence > get_state().settled_through;
    member_.advance(sequence);
    if (is_higher) record_event(Probe::kSyncCompleted, "advance");
  }

  void raise_delta_base(Sequence sequence) override {
    const bool has_delta = is_witness() && get_allocated_block_count() > 0;
    member_.raise_delta_base(sequence);
    if (has_delta) record_event(Probe::kDeltaDropped, "drop delta");
  }

  void discard_staged() override {
    member_.discard_staged();
    record_event(Probe::kStagingDiscarded, "discard staged");
  }

  void accept_view(ViewId view_id) override {
    const std::size_t previous_tail_size = get_tail_size();
    member_.accept_view(view_id);
    if (get_tail_size() < previous_tail_size) context_.record_probe(Probe::kTailDropped, host_);
    record_event(Probe::kViewAccepted, "accept");
  }

  void read(store::ReadOperation& operation) override { member_.read(operation); }

  void read_tail(std::size_t tail_index, store::ReadOperation& operation) override {
    record_event(Probe::kTailRead, "read tail");
    member_.read_tail(tail_index, operation);
  }

  void list(store::ListOperation& operation) override {
    // Block status and the scrubber list from sequence zero, and so does only the first sync.
    if (operation.after_sequence != Sequence{} || is_witness()) {
      record_event(is_witness() ? Probe::kWitnessListed : Probe::kReplicaListed, "list");
    }
    member_.list(operation);
  }

  void record_event(Probe probe, std::string_view action, const Extent* extent = nullptr) {
    trace_event(action, extent);
    context_.record_probe(probe, host_);
  }

 private:
  bool is_witness() const { return get_record().role == MemberRole::kWitness; }

  template <typename Mutation>
  bool apply_write(Mutation mutate, Write write, std::string_view action, Probe probe) {
    const Extent extent = write.extent;
    const bool is_applied =
        context_.full_host != host_ && std::invoke(mutate, member_, std::move(write));
    record_event(is_applied ? probe : Probe::kStoreFull, is_applied ? action : "no space", &extent);
    return is_applied;
  }

  void trace_event(std::string_view action, const Extent* extent = nullptr) const {
    if (!context_.is_tracing()) return;
    const std::string subject =
        extent == nullptr
            ? ""
            : fmt::format(" {} {} blocks {}+{}", show_id(extent->sequence),
                          std::array{"data", "trim", "snapshot", "lost"}[to_integer(extent->kind)],
                          extent->first_block, extent->block_count);
    const MemberState& state = get_state();
    context_.trace(
        "node{} {} {}: {}{}; promised={} accepted={} settled={} delta_base={} tail_size={}",
        to_integer(host_), is_witness() ? "witness" : "replica",
        describe_stripe(get_record().volume_id, get_record().stripe_index), action, subject,
        show_id(state.promised_view_id), show_id(state.accepted_view_id),
        show_id(state.settled_through), show_id(state.delta_base), get_tail_size());
  }

  Context& context_;
  HostId host_;
  store::MemberStore& member_;
};

}  // namespace

std::vector<store::MemberStore*> ObservedStore::list_members_from(MemberId first_id,
                                                                  std::size_t count_max) {
  std::vector<store::MemberStore*> members = store_->list_members_from(first_id, count_max);
  for (store::MemberStore*& member : members) member = &observe_member(*member);
  return members;
}

store::MemberStore* ObservedStore::find_member(MemberId member_id) {
  store::MemberStore* const member = store_->find_member(member_id);
  return member == nullptr ? nullptr : &observe_member(*member);
}

store::MemberStore& ObservedStore::create_member(const MemberRecord& record) {
  auto& member = static_cast<ObservedMember&>(observe_member(store_->create_member(record)));
  member.record_event(Probe::kMemberCreated, "create");
  return member;
}

void ObservedStore::delete_member(MemberId member_id) {
  if (auto* const member = static_cast<ObservedMember*>(find_member(member_id))) {
    member->record_event(Probe::kMemberDeleted, "delete");
  }
  members_.erase(member_id);
  store_->delete_member(member_id);
}

void ObservedStore::import_blocks(store::ImportOperation& operation) {
  static_cast<ObservedMember*>(find_member(operation.member_id))
      ->record_event(Probe::kBlocksImported, "import");
  store_->import_blocks(operation);
}

store::MemberStore& ObservedStore::observe_member(store::MemberStore& member) {
  std::unique_ptr<store::MemberStore>& observed = members_[member.get_record().member_id];
  if (!observed) observed = std::make_unique<ObservedMember>(context_, host_, member);
  return *observed;
}

}  // namespace keel::simulation
