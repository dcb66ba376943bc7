#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "data_plane/client/remote_executor.h"

namespace keel::client {

// What the home knows about the holder of one stripe. See replication::Holder.
struct StripeStatus {
  wire::StripeReport report;
  replication::HolderCounters counters;  // Under all leases of the attachment.
  ViewId fencing_view_id{};
  bool has_promises = false;
  bool has_taken_over = false;
  bool is_flushed = false;
  bool is_witness_full = false;
  bool is_report_delayed = false;
  bool is_movable = false;
};

// The holders of one volume, and the executors of the cores on which they run. Only the thread of
// the volume's *home* core may use it. Pieces travel asynchronously. Every other function waits for
// the helpers, so it has the same effect wherever a stripe runs. See docs/design/client.md.
class StripeSet {
 public:
  using HolderVisitor = absl::FunctionRef<void(std::uint32_t stripe_index, replication::Holder&)>;

  // The observers are called on the home core. The set has no holders until start_lease.
  StripeSet(EngineContext& context, const wire::Lease& lease, PieceObserver& observer,
            replication::HolderObserver& holder_observer);
  ~StripeSet();

  [[gnu::always_inline]] void prefetch() const {
    prefetch_hot_members(*this, executor_);
    executor_.prefetch();
  }
  void prefetch_cipher() const { executor_.cipher.prefetch(); }

  const StripeLayout& get_layout() const { return executor_.layout; }
  // Returns null if the stripe runs on a helper.
  const replication::Holder* find_local_holder(std::uint32_t stripe_index) const {
    return find_link(stripe_index) == nullptr ? &*holders_[stripe_index] : nullptr;
  }
  // Returns the estimated CPU time of the search for a conflict.
  Duration start_piece(const PieceDescriptor& descriptor);
  bool has_pieces() const;

  // Runs `visitor` for each holder on that holder's core, so several calls may be concurrent. Then
  // it updates the statuses.
  void visit_holders(HolderVisitor visitor);
  void update_statuses() {
    visit_holders([](std::uint32_t, replication::Holder&) {});
  }
  const std::vector<StripeStatus>& get_statuses() const { return statuses_; }
  std::uint64_t get_overlap_comparison_count();

  // Constructs the holders. If it replaces earlier ones, pieces wait for resubmit_pieces.
  void start_lease(const wire::Lease& lease);
  // `settings` has the reservation and the weight.
  void set_settings(const qos::Settings& settings);
  // See Executor.
  void clear_cap_flags();
  void resubmit_pieces();
  void discard_pieces();

  std::uint32_t get_core_index(std::uint32_t stripe_index) const;
  std::size_t get_helper_count() const { return links_.size(); }
  // Requires !has_pieces(). Moves each stripe to the core at its index in `core_indexes`, unless
  // its holder cannot move now.
  void move_stripes(std::span<const std::uint32_t> core_indexes);

 private:
  ExecutorLink* find_link(std::uint32_t stripe_index) const {
    return links_.empty() ? nullptr : stripe_links_[stripe_index];
  }
  Executor& get_executor(ExecutorLink* link) {
    return link == nullptr ? executor_ : link->remote->get_executor();
  }
  // Runs `function` for each link on its helper.
  void visit_helpers(absl::FunctionRef<void(ExecutorLink&)> function);
  // Runs `function` for each stripe on its core.
  void visit_stripes(absl::FunctionRef<void(std::uint32_t stripe_index, Executor&)> function);
  void update_status(std::uint32_t stripe_index);
  // Returns null for the home.
  ExecutorLink* find_or_add_link(std::uint32_t core_index);

  std::vector<std::unique_ptr<ExecutorLink>> links_;
  std::span<std::optional<replication::Holder>> holders_;  // It spares a load of holder_storage_.
  Executor executor_;

  EngineContext& context_;
  PieceObserver& observer_;
  replication::HolderObserver& holder_observer_;
  wire::Lease lease_;  // A helper takes the keys from it. Only a CoreGroup needs it.
  qos::Settings settings_;
  // All are by stripe. The holders are destroyed before executor_, to which they refer.
  std::vector<std::optional<replication::Holder>> holder_storage_;
  std::vector<ExecutorLink*> stripe_links_;  // Null for the home.
  std::vector<StripeStatus> statuses_;
  std::vector<replication::HolderCounters> earlier_counters_;  // Under earlier leases.
};

}  // namespace keel::client
