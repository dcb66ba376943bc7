#include "control_plane/controller/logic/metering/usage_queue.h"

#include "control_plane/controller/logic/metering/io_account.h"
#include "control_plane/controller/logic/restore/restore.h"

namespace keel::controller {
namespace {

// Returns whether `volume` has changed.
bool apply_change(const UsageChange& change, VolumeRecord& volume) {
  bool has_changed = false;
  for (const auto& [attach_epoch, totals] : change.io_totals)
    has_changed |= add_reported_io(volume, AttachmentIo{attach_epoch, totals});
  for (StripeRecord& stripe : volume.stripes) {
    const auto entry =
        change.allocated_bytes.find(stripe.members[stripe.get_metered_slot()].member_id);
    if (entry == change.allocated_bytes.end()) continue;
    has_changed |= std::exchange(stripe.allocated_bytes, entry->second) != entry->second;
  }
  return has_changed;
}

// Returns the write that adds the I/O of a deleted volume to its tenant's, if any is missing.
std::optional<Write> plan_deleted_io(const ClusterState& state, const UsageChange& change) {
  for (auto& [key, record] : state.list_deleted_io(change.tenant)) {
    const auto account =
        std::ranges::find(record.accounts, change.volume_id, &DeletedAccount::volume_id);
    if (account == record.accounts.end()) continue;
    VolumeRecord volume{.lease = {.epoch = kLeaseEpochMax, .has_attachment_ended = true},
                        .io = {record.totals, account->attachments, account->dropped_epoch}};
    if (!apply_change(change, volume)) break;
    record.totals = volume.io.totals;
    *account = {change.volume_id, volume.io.attachments, volume.io.dropped_epoch};
    return state.make_write(key, std::move(record));
  }
  return std::nullopt;
}

}  // namespace

bool UsageQueue::add_report(const Context& context, const wire::LeaseReport& report) {
  const std::optional<AttachmentIo> reported = get_reported_io(report);
  const VolumeRecord* volume = context.state.find_volume(report.volume_id);
  // The state may lag behind the attach, or come from a backup.
  if (!reported || volume == nullptr || !context.is_visible(*volume) ||
      reported->attach_epoch > volume->lease.get_last_epoch())
    return false;
  if (get_unrecorded_io(*volume, *reported) == IoTotals{}) return true;
  const std::scoped_lock lock(mutex_);
  UsageChange& change = get_or_add_change(report.volume_id, context.now);
  change.io_totals[reported->attach_epoch] = reported->totals;
  change.tenant = volume->tenant;
  return false;
}

void UsageQueue::add_heartbeat(const Context& context, const api::Heartbeat& heartbeat) {
  if (!heartbeat.allocations) return;
  const std::scoped_lock lock(mutex_);
  for (const auto& [store_id, member_id, allocated_bytes] : *heartbeat.allocations) {
    const StoreEntry* store = context.state.find_store(store_id);
    if (store == nullptr || store->node_name != heartbeat.node_name) continue;
    const auto member = store->members.find(member_id);
    if (member == store->members.end()) continue;
    const VolumeId volume_id = member->second.volume_id;
    const StripeRecord& stripe =
        context.state.find_volume(volume_id)->stripes[member->second.stripe_index];
    // A queued value must be replaced even by the recorded one.
    if (stripe.members[stripe.get_metered_slot()].member_id == member_id &&
        (stripe.allocated_bytes != allocated_bytes || changes_.contains(volume_id))) {
      get_or_add_change(volume_id, context.now).allocated_bytes[member_id] = allocated_bytes;
    }
  }
}

std::vector<UsageChange> UsageQueue::take_changes(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::vector<UsageChange> changes;
  while (!arrivals_.empty() && arrivals_.front().first + kDelayMin <= now &&
         changes.size() < kTransactionVolumeCountMax) {
    changes.push_back(std::move(changes_.extract(arrivals_.front().second).mapped()));
    arrivals_.pop_front();
  }
  return changes;
}

UsageChange& UsageQueue::get_or_add_change(VolumeId volume_id, TimePoint now) {
  const auto [entry, is_new] = changes_.try_emplace(volume_id, UsageChange{volume_id});
  if (is_new) arrivals_.emplace_back(now, volume_id);
  return entry->second;
}

Transaction plan_usage_changes(const Context& context, std::span<const UsageChange> changes) {
  check_not_restoring(context.state);
  Transaction transaction;
  for (const UsageChange& change : changes) {
    const VolumeRecord* current = context.state.find_volume(change.volume_id);
    if (current == nullptr) {
      std::optional<Write> write = plan_deleted_io(context.state, change);
      if (write && std::ranges::count(transaction, write->key, &Write::key) == 0)
        transaction.push_back(std::move(*write));
    } else if (VolumeRecord volume = *current; apply_change(change, volume)) {
      transaction.push_back(context.state.make_write(std::move(volume)));
    }
  }
  return transaction;
}

}  // namespace keel::controller
