#include "data_plane/client/stripe_set.h"

#include <algorithm>

#include "common/base/assert.h"

namespace keel::client {

using replication::Holder;

StripeSet::StripeSet(EngineContext& context, const wire::Lease& lease, PieceObserver& observer,
                     replication::HolderObserver& holder_observer)
    : executor_(context, lease, observer, holder_observer),
      context_(context),
      observer_(observer),
      holder_observer_(holder_observer),
      lease_(context.core_group == nullptr ? wire::Lease{} : lease),
      holder_storage_(lease.stripes.size()),
      stripe_links_(lease.stripes.size()),
      statuses_(lease.stripes.size()),
      earlier_counters_(lease.stripes.size()) {
  holders_ = holder_storage_;
}

StripeSet::~StripeSet() {
  executor_.discard_pieces();
  visit_helpers([this](ExecutorLink& link) {
    link.remote->discard_pieces();
    for (std::uint32_t index = 0; index < holders_.size(); ++index)
      if (stripe_links_[index] == &link) holders_[index].reset();
    link.remote.reset();
  });
}

Duration StripeSet::start_piece(const PieceDescriptor& descriptor) {
  ExecutorLink* const link = find_link(descriptor.stripe_index);
  if (link == nullptr) return executor_.start_piece(descriptor, *holders_[descriptor.stripe_index]);
  link->start_piece(descriptor);
  return {};
}

bool StripeSet::has_pieces() const {
  return !executor_.is_idle() || !std::ranges::all_of(links_, &ExecutorLink::is_idle);
}

void StripeSet::visit_helpers(absl::FunctionRef<void(ExecutorLink&)> function) {
  if (links_.empty()) return;
  std::vector<std::uint32_t> core_indexes(links_.size());
  std::ranges::transform(links_, core_indexes.begin(), &ExecutorLink::get_helper_index);
  context_.core_group->call_cores(context_.core_index, core_indexes,
                                  [&](std::size_t position) { function(*links_[position]); });
}

void StripeSet::visit_stripes(absl::FunctionRef<void(std::uint32_t, Executor&)> function) {
  const auto visit_core = [&](ExecutorLink* link) {
    for (std::uint32_t index = 0; index < holders_.size(); ++index)
      if (stripe_links_[index] == link) function(index, get_executor(link));
  };
  visit_core(nullptr);
  visit_helpers([&](ExecutorLink& link) { visit_core(&link); });
}

void StripeSet::visit_holders(HolderVisitor visitor) {
  visit_stripes([&](std::uint32_t index, Executor&) {
    visitor(index, *holders_[index]);
    update_status(index);
  });
}

void StripeSet::update_status(std::uint32_t stripe_index) {
  const Holder& holder = *holders_[stripe_index];
  statuses_[stripe_index] = {.report = holder.get_report(),
                             .counters = earlier_counters_[stripe_index],
                             .fencing_view_id = holder.get_fencing_view_id(),
                             .has_promises = holder.has_promises(),
                             .has_taken_over = holder.has_taken_over(),
                             .is_flushed = holder.is_flushed(),
                             .is_witness_full = holder.is_witness_full(),
                             .is_report_delayed = holder.is_report_delayed(),
                             .is_movable = holder.is_movable()};
  statuses_[stripe_index].counters += holder.get_counters();
}

std::uint64_t StripeSet::get_overlap_comparison_count() {
  std::atomic<std::uint64_t> count{executor_.get_overlap_comparison_count()};
  visit_helpers(
      [&](ExecutorLink& link) { count += get_executor(&link).get_overlap_comparison_count(); });
  return count;
}

// A new holder has the old one's address, to which the pieces refer.
void StripeSet::start_lease(const wire::Lease& lease) {
  visit_stripes([&](std::uint32_t index, Executor& executor) {
    if (holders_[index]) {
      executor.hold_pieces();
      earlier_counters_[index] += holders_[index]->get_counters();
    }
    holders_[index].emplace(executor.get_binding(), lease.stripes[index]);
    update_status(index);
  });
}

void StripeSet::set_settings(const qos::Settings& settings) {
  executor_.set_reservation(settings.reservation_iops);
  if (std::exchange(settings_, settings) != settings)
    visit_helpers([&](ExecutorLink& link) { link.remote->set_settings(settings); });
}

void StripeSet::clear_cap_flags() {
  executor_.clear_cap_flags();
  visit_helpers([](ExecutorLink& link) { link.remote->clear_cap_flags(); });
}

void StripeSet::resubmit_pieces() {
  executor_.resubmit_pieces();
  visit_helpers([](ExecutorLink& link) { link.remote->resubmit_pieces(); });
}

// A helper polls again as soon as the call returns, so its holders must forget the pieces in it.
void StripeSet::discard_pieces() {
  executor_.discard_pieces();
  visit_helpers([this](ExecutorLink& link) {
    for (std::uint32_t index = 0; index < holders_.size(); ++index)
      if (stripe_links_[index] == &link) holders_[index]->stop();
    link.remote->discard_pieces();
  });
}

std::uint32_t StripeSet::get_core_index(std::uint32_t stripe_index) const {
  const ExecutorLink* const link = find_link(stripe_index);
  return link == nullptr ? context_.core_index : link->get_helper_index();
}

ExecutorLink* StripeSet::find_or_add_link(std::uint32_t core_index) {
  if (core_index == context_.core_index) return nullptr;
  const auto found = std::ranges::find(links_, core_index, &ExecutorLink::get_helper_index);
  if (found != links_.end()) return found->get();
  return links_
      .emplace_back(std::make_unique<ExecutorLink>(context_, core_index, executor_, observer_,
                                                   holder_observer_))
      .get();
}

// Between the two steps, no core has a reference to a holder that moves.
void StripeSet::move_stripes(std::span<const std::uint32_t> core_indexes) {
  KEEL_ASSERT(!has_pieces() && core_indexes.size() == holders_.size());
  std::array<bool, kStripeCountMax> is_moving{};
  visit_stripes([&](std::uint32_t index, Executor&) {
    is_moving[index] =
        core_indexes[index] != get_core_index(index) && holders_[index]->try_leave_core();
  });
  for (std::uint32_t index = 0; index < holders_.size(); ++index)
    if (is_moving[index]) stripe_links_[index] = find_or_add_link(core_indexes[index]);

  const auto enter_core = [&](ExecutorLink* link) {
    for (std::uint32_t index = 0; index < holders_.size(); ++index)
      if (is_moving[index] && stripe_links_[index] == link)
        holders_[index]->enter_core(get_executor(link).get_binding());
  };
  enter_core(nullptr);
  visit_helpers([&](ExecutorLink& link) {
    if (std::ranges::count(stripe_links_, &link) == 0) return link.remote.reset();
    if (!link.remote) {
      link.remote.emplace(context_.core_group->get_context(link.get_helper_index()), lease_,
                          context_.core_index, link.mailboxes, holders_);
      link.remote->set_settings(settings_);
      link.remote->get_executor().service_counters = executor_.service_counters;
    }
    enter_core(&link);
  });
  std::erase_if(links_, [](const auto& link) { return !link->remote; });
  // A link may have ended with a change that it had not delivered.
  holder_observer_.on_stripe_change();
}

}  // namespace keel::client
