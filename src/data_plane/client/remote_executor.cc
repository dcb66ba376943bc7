#include "data_plane/client/remote_executor.h"

#include <algorithm>
#include <utility>

#include "data_plane/client/pending_request.h"

namespace keel::client {
namespace {

// Raises a wrapping `counter` to `value`, and returns the increase.
std::uint32_t raise_counter(std::uint32_t& counter, std::uint32_t value) {
  const std::uint32_t increase = std::max(static_cast<std::int32_t>(value - counter), 0);
  counter += increase;
  return increase;
}

}  // namespace

RemoteExecutor::RemoteExecutor(EngineContext& context, const wire::Lease& lease,
                               std::uint32_t home_index, ExecutorMailboxes& mailboxes,
                               std::span<std::optional<replication::Holder>> holders)
    : context_(context),
      home_index_(home_index),
      mailboxes_(mailboxes),
      holders_(holders),
      executor_(context, lease, *this, *this) {
  context.mailbox_owners.push_back(*this);
}

void RemoteExecutor::set_settings(const qos::Settings& settings) {
  executor_.set_reservation(settings.reservation_iops);
  context_.scheduler.set_policy(flow_, {.settings = settings}, context_.timers.get_time());
}

void RemoteExecutor::clear_cap_flags() {
  executor_.clear_cap_flags();
  mailboxes_.pieces.visit_items([](PieceDescriptor& piece) { piece.counts_against_caps = false; });
}

void RemoteExecutor::resubmit_pieces() {
  executor_.resubmit_pieces();
  mailboxes_.pieces.reset_summary();
  context_.scheduler.reset_counters(flow_);
}

void RemoteExecutor::discard_pieces() {
  if (std::exchange(is_scheduled_, false))
    context_.scheduler.cancel(flow_, *this, context_.timers.get_time());
  executor_.discard_pieces();
  mailboxes_.pieces.clear();
  mailboxes_.results.clear();
}

// The home's counters lack this core's latest completions, and this core's lack those of the other
// cores. The higher of the two never exceeds the volume's true total.
bool RemoteExecutor::receive_batch() {
  qos::ServiceCounters home_counters;
  if (!mailboxes_.pieces.try_receive_batch(home_counters)) return false;
  qos::ServiceCounters& own_counters = executor_.service_counters;
  executor_.record_foreign_service(raise_counter(own_counters.delta, home_counters.delta));
  raise_counter(own_counters.rho, home_counters.rho);
  raise_counter(own_counters.request_count, home_counters.request_count);
  if (!is_scheduled_) schedule_next_piece();
  return true;
}

void RemoteExecutor::send_batch() {
  if (!has_output_ || !mailboxes_.results.try_send_batch(totals_)) return;
  has_output_ = false;
  context_.core_group->wake_core(home_index_);
}

// With the counters, the reservation and the weight apply to the sum of all the volume's cores, as
// they do to that of its shards.
void RemoteExecutor::schedule_next_piece() {
  if (mailboxes_.pieces.get_received_count() == 0) return;
  const PieceDescriptor& piece = mailboxes_.pieces.peek_item();
  if (piece.operation == Operation::kWrite) prefetch_request_data(piece, piece.offset_bytes);
  block_count = piece.get_transfer_block_count();
  cost =
      estimate_slice_cost(piece.operation, block_count) + std::exchange(uncharged_search_cost_, {});
  priority = piece.priority;
  counters = executor_.service_counters;
  is_scheduled_ = true;
  context_.scheduler.enqueue(flow_, *this, context_.timers.get_time());
}

void RemoteExecutor::issue_slice() {
  is_scheduled_ = false;
  const PieceDescriptor& piece = mailboxes_.pieces.take_item();
  schedule_next_piece();
  uncharged_search_cost_ += executor_.start_piece(piece, *holders_[piece.stripe_index]);
}

void RemoteExecutor::on_pieces_sent(std::uint32_t request_count, std::uint32_t sent_block_count) {
  totals_.sent_request_count += request_count;
  totals_.sent_block_count += sent_block_count;
  has_output_ = true;
}

void RemoteExecutor::on_piece_completion(PieceResult&& result) {
  mailboxes_.results.add_item(std::move(result));
  has_output_ = true;
}

void RemoteExecutor::on_stripe_change() {
  ++totals_.stripe_change_count;
  has_output_ = true;
}

ExecutorLink::ExecutorLink(EngineContext& context, std::uint32_t helper_index,
                           Executor& home_executor, PieceObserver& observer,
                           replication::HolderObserver& holder_observer)
    : context_(context),
      helper_index_(helper_index),
      home_executor_(home_executor),
      observer_(observer),
      holder_observer_(holder_observer) {
  context.mailbox_owners.push_back(*this);
}

void ExecutorLink::start_piece(PieceDescriptor descriptor) {
  if (has_data(descriptor.operation)) {
    const MutableBytes data = get_request_data(*descriptor.request, descriptor.offset_bytes);
    if (data.size() >= descriptor.length_bytes) descriptor.contiguous_data = data.data();
  }
  ++piece_count_;
  if (descriptor.priority != qos::Priority::kBulk) {
    ++conforming_piece_count_;
    conforming_priority_ = descriptor.priority;
  }
  mailboxes.pieces.add_item(descriptor);
}

void ExecutorLink::send_batch() {
  if (mailboxes.pieces.has_staged_items() &&
      mailboxes.pieces.try_send_batch(home_executor_.service_counters))
    context_.core_group->wake_core(helper_index_);
}

bool ExecutorLink::receive_batch() {
  const ExecutorTotals previous = totals_;
  if (!mailboxes.results.try_receive_batch(totals_)) return false;
  if (totals_.sent_block_count != previous.sent_block_count) {
    observer_.on_pieces_sent(totals_.sent_request_count - previous.sent_request_count,
                             totals_.sent_block_count - previous.sent_block_count);
  }
  if (totals_.stripe_change_count != previous.stripe_change_count)
    holder_observer_.on_stripe_change();
  schedule_result_job();
  return true;
}

void ExecutorLink::schedule_result_job() {
  if (mailboxes.results.get_received_count() == 0) return;
  context_.core.schedule(result_job_,
                         conforming_piece_count_ > 0 ? conforming_priority_ : qos::Priority::kBulk);
}

Duration ExecutorLink::deliver_results() {
  const Duration cost_max = context_.core.get_step_scale() * qos::CoreScheduler::kStepCost;
  const TimePoint now = context_.timers.get_time();
  Duration cost{};
  for (; cost < cost_max && mailboxes.results.get_received_count() > 0; cost += kPieceCost) {
    PieceResult& result = mailboxes.results.take_item();
    --piece_count_;
    conforming_piece_count_ -= result.priority != qos::Priority::kBulk ? 1 : 0;
    home_executor_.service_counters.record_completion(result.transfer_block_count, result.phase);
    home_executor_.service_counters.request_count += result.is_first_part ? 1 : 0;
    home_executor_.record_foreign_service(result.transfer_block_count);
    // Each core has the time of its own poll.
    result.view_start_time = std::min(result.view_start_time, now);
    result.send_time = std::max(result.send_time, result.pending->timeline.arrival_time);
    observer_.on_piece_completion(std::move(result));
  }
  schedule_result_job();
  // What a completion callback submits is acted on in the next poll.
  context_.core.end_poll();
  return cost;
}

}  // namespace keel::client
