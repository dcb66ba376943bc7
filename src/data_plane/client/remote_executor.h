#pragma once

#include <optional>

#include "data_plane/client/executor.h"
#include "data_plane/client/mailbox.h"

namespace keel::client {

// The totals of a RemoteExecutor's events other than completions. They wrap around.
struct ExecutorTotals {
  std::uint32_t sent_request_count = 0;
  std::uint32_t sent_block_count = 0;
  std::uint32_t stripe_change_count = 0;

  bool operator==(const ExecutorTotals&) const = default;
};

struct ExecutorMailboxes {
  Mailbox<PieceDescriptor, qos::ServiceCounters> pieces;  // The counters are the volume's.
  Mailbox<PieceResult, ExecutorTotals> results;
};

// An executor on a *helper*, which is another core than the volume's home. Its pieces compete in
// the helper's scheduler. Only the helper's thread may construct, use and destroy it.
class alignas(kCacheLineBytes) RemoteExecutor final : private SliceSource,
                                                      private MailboxOwner,
                                                      private PieceObserver,
                                                      private replication::HolderObserver {
 public:
  // `holders` are the volume's, by stripe.
  RemoteExecutor(EngineContext& context, const wire::Lease& lease, std::uint32_t home_index,
                 ExecutorMailboxes& mailboxes,
                 std::span<std::optional<replication::Holder>> holders);
  ~RemoteExecutor() override { discard_pieces(); }

  Executor& get_executor() { return executor_; }

  // The home must wait for these four. They are those of Executor, but also cover the mailboxes.
  void set_settings(const qos::Settings& settings);
  void clear_cap_flags();
  void resubmit_pieces();
  void discard_pieces();

 private:
  bool receive_batch() override;
  void send_batch() override;
  bool has_mailbox_work() const override { return mailboxes_.pieces.has_batch() || has_output_; }
  void issue_slice() override;
  void on_pieces_sent(std::uint32_t request_count, std::uint32_t block_count) override;
  void on_piece_completion(PieceResult&& result) override;
  void on_stripe_change() override;

  void schedule_next_piece();

  EngineContext& context_;
  const std::uint32_t home_index_;
  ExecutorMailboxes& mailboxes_;
  const std::span<std::optional<replication::Holder>> holders_;
  qos::Flow flow_;
  Duration uncharged_search_cost_{};  // The next piece pays for it.
  ExecutorTotals totals_;
  bool is_scheduled_ = false;
  bool has_output_ = false;
  Executor executor_;
};

// The home's end of a RemoteExecutor. Only the home's thread may construct, use and destroy it.
class ExecutorLink final : private MailboxOwner {
 public:
  // The home's time for sending one piece, and for receiving its result.
  static constexpr Duration kPieceCost = 500ns;

  // `home_executor` has the volume's service counters.
  ExecutorLink(EngineContext& context, std::uint32_t helper_index, Executor& home_executor,
               PieceObserver& observer, replication::HolderObserver& holder_observer);

  std::uint32_t get_helper_index() const { return helper_index_; }
  bool is_idle() const { return piece_count_ == 0; }
  void start_piece(PieceDescriptor descriptor);

  ExecutorMailboxes mailboxes;
  // The helper constructs it before the first piece, and destroys it before this object.
  std::optional<RemoteExecutor> remote;

 private:
  bool receive_batch() override;
  void send_batch() override;
  bool has_mailbox_work() const override {
    return mailboxes.results.has_batch() || mailboxes.pieces.has_staged_items();
  }
  void schedule_result_job();
  Duration deliver_results();

  alignas(kCacheLineBytes) EngineContext& context_;
  const std::uint32_t helper_index_;
  Executor& home_executor_;
  PieceObserver& observer_;
  replication::HolderObserver& holder_observer_;
  std::uint32_t piece_count_ = 0;  // Of those whose result the observer has not received.
  std::uint32_t conforming_piece_count_ = 0;
  qos::Priority conforming_priority_ = qos::Priority::kBulk;
  ExecutorTotals totals_;  // As far as the observers have heard of them.
  qos::Job result_job_{[this] { return deliver_results(); }};
};

}  // namespace keel::client
