#include "control_plane/controller/backup/request_replay.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/restore/logged_volumes.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"

namespace keel::controller {
namespace {

constexpr std::size_t kDetachedEpochCountMax = 16;

struct Rollback {
  const LoggedRequest* line = nullptr;
  api::RollbackRequest request;
};

// An update or an assignment.
struct Update {
  const LoggedRequest* line = nullptr;
  VolumeId volume_id{};
  std::optional<std::string> request_id;
  std::optional<std::uint64_t> size_bytes;
  std::string host_name;
};

class RequestReplay {
 public:
  RequestReplay(absl::Time backup_time, RestoredRecords& records)
      : backup_time_(backup_time), records_(records) {
    for (const auto& [volume_id, volume] : records.get_volumes()) {
      volume_ids_[get_record_key(volume)] = volume_id;
      lineage_ids_[{volume.tenant, volume_id}] = volume.get_lineage_id();
    }
  }

  std::vector<std::string> replay_requests(const std::vector<LoggedRequest>& lines,
                                           const security::ClusterKeys& cluster_keys) && {
    // The earlier restore has replayed the lines before it, or has abandoned their changes.
    const absl::Time restore_time =
        absl::FromUnixMicros(static_cast<std::int64_t>(to_integer(records_.get_base_revision())));
    std::vector<const LoggedRequest*> update_lines;
    std::vector<const LoggedRequest*> attachment_lines;
    for (const LoggedRequest& line : lines) {
      if (line.time < restore_time) continue;
      if (line.path == api::kRollbackPath) {
        add_rollback(line);
      } else if (line.path == api::kGroupRollbackPath) {
        check_group_rollback(line);
      } else if (line.path == api::kDetachPath) {
        add_detach(line);
      } else if (line.path == api::kAttachPath || line.path == api::kHostReleasePath) {
        attachment_lines.push_back(&line);
      } else if (line.path != api::kRotateKeyPath) {
        update_lines.push_back(&line);
      } else if (line.is_confirmed && !precedes_backup(line)) {
        records_.set_cluster_key(cluster_keys.get_newest_id());
      }
    }
    replay_rollbacks();
    for (const LoggedRequest* line : update_lines) add_update(*line);
    for (const auto& [lineage_id, updates] : updates_) replay_updates(lineage_id, updates);
    replay_detaches();
    check_releases(attachment_lines);
    return std::move(problems_);
  }

 private:
  bool precedes_backup(const LoggedRequest& line) const {
    return line.time < backup_time_ - kClockDifferenceMax;
  }

  // Returns the current volume of the lineage of `volume_id`, if it has the request's tenant.
  VolumeRecord* find_current_volume(const LoggedRequest& line, VolumeId volume_id) {
    const auto entry = lineage_ids_.find({line.tenant, volume_id});
    return entry == lineage_ids_.end() ? nullptr
                                       : records_.find_current_volume(entry->second, line.tenant);
  }

  void add_rollback(const LoggedRequest& line) try {
    rollbacks_.push_back({&line, api::decode_json<api::RollbackRequest>(line.body)});
  } catch (const Error&) {
    // The request is invalid, so it was not applied.
  }

  // Only the effect log has the successors of a group's volumes.
  void check_group_rollback(const LoggedRequest& line) {
    if (precedes_backup(line)) return;
    problems_.push_back(
        fmt::format("they lack the volumes that the rollback of a snapshot group of tenant \"{}\" "
                    "has created, so that rollback must be repeated unless the backup has it",
                    line.tenant));
  }

  // As in the controller, the snapshot selects the volume. A retry's volume_id was never checked.
  VolumeRecord* find_current_volume(const Rollback& rollback) {
    return find_current_volume(*rollback.line, rollback.request.snapshot_volume_id);
  }

  // The clocks of controllers differ, so a line may precede the rollback that created its volume.
  void replay_rollbacks() {
    mark_replaced_volumes();
    while (replay_next_rollbacks() || replay_repeated_rollback()) {
    }
    for (const Rollback& rollback : rollbacks_) {
      const VolumeRecord* volume = find_current_volume(rollback);
      if (volume == nullptr || rollback.line->is_confirmed || precedes_backup(*rollback.line) ||
          volume->volume_id != rollback.request.volume_id)
        continue;
      add_problem(*volume, "a rollback");
    }
  }

  // A rollback deletes a volume without snapshots, so the backup lacks some that preceded it.
  void mark_replaced_volumes() {
    for (std::size_t known_count = 0; known_count < lineage_ids_.size();) {
      known_count = lineage_ids_.size();
      for (const Rollback& rollback : rollbacks_) {
        const LoggedRequest& line = *rollback.line;
        if (const VolumeRecord* volume =
                find_current_volume(line, line.object_id.value_or(VolumeId{})))
          lineage_ids_.try_emplace({line.tenant, rollback.request.volume_id},
                                   volume->get_lineage_id());
      }
    }
  }

  bool has_unknown_successor(const Rollback& rollback) const {
    const LoggedRequest& line = *rollback.line;
    return line.is_confirmed && line.object_id &&
           !lineage_ids_.contains({line.tenant, *line.object_id});
  }

  bool replay_next_rollbacks() {
    bool has_progress = false;
    for (const Rollback& rollback : rollbacks_) {
      const VolumeRecord* volume = find_current_volume(rollback);
      if (volume == nullptr || volume->volume_id != rollback.request.volume_id ||
          !has_unknown_successor(rollback))
        continue;
      add_successor(*volume, rollback.request, *rollback.line->object_id);
      has_progress = true;
    }
    return has_progress;
  }

  // Replays a rollback of a volume that a rollback without a confirmed line had created.
  bool replay_repeated_rollback() {
    for (const Rollback& rollback : rollbacks_) {
      const VolumeRecord* volume = find_current_volume(rollback);
      if (volume == nullptr || !has_unknown_successor(rollback) ||
          lineage_ids_.contains({volume->tenant, rollback.request.volume_id}))
        continue;
      const auto first = std::ranges::find_if(rollbacks_, [&](const Rollback& other) {
        return other.request.volume_id == volume->volume_id && find_current_volume(other) == volume;
      });
      if (first == rollbacks_.end() && precedes_backup(*rollback.line)) continue;
      if (first != rollbacks_.end()) {
        add_successor(*volume, first->request, rollback.request.volume_id);
      } else {
        lineage_ids_[{volume->tenant, rollback.request.volume_id}] = volume->get_lineage_id();
        add_successor(*volume, rollback.request, *rollback.line->object_id);
      }
      return true;
    }
    return false;
  }

  // The verification finds the successor's members and the sequences of its origin.
  void add_successor(VolumeRecord volume, const api::RollbackRequest& request,
                     VolumeId successor_id) {
    VolumeRecord successor = split_lineage(volume, successor_id, request.request_id.value_or(""));
    successor.origin = {.name = "unknown",
                        .volume_id = request.snapshot_volume_id,
                        .snapshot_id = request.snapshot_id,
                        .family_id = volume.get_family_id()};
    for (const StripeRecord& stripe : volume.stripes)
      successor.stripes.push_back(make_stripe(stripe.get_layout()));
    successor.pending_copy_count = volume.pending_copy_count;
    for (StripeRecord& stripe : successor.stripes)
      for (Member& member : stripe.members) member = make_missing_member(MemberId{random_() | 1});
    if (volume.size_bytes < successor.size_bytes)
      successor.interim_allocation = {volume.size_bytes, successor.qos.reservation_iops};
    successor_ids_[volume.volume_id] = successor_id;
    lineage_ids_[{volume.tenant, successor_id}] = successor.get_lineage_id();
    records_.add_volume(std::move(successor), records_.get_backup_revision());
  }

  void add_update(const LoggedRequest& line) try {
    Update update;
    if (line.path == api::kUpdatePath) {
      const auto request = api::decode_json<api::UpdateVolumeRequest>(line.body);
      if (request.size_bytes) validate_size(*request.size_bytes);
      update = {&line, identify_volume(line, request.name), request.request_id, request.size_bytes};
    } else {
      const auto request = api::decode_json<api::AssignmentRequest>(line.body);
      update = {&line, request.volume_id, request.request_id, std::nullopt, request.host_name};
    }
    if (const VolumeRecord* volume = find_current_volume(line, update.volume_id))
      updates_[volume->get_lineage_id()].push_back(std::move(update));
  } catch (const Error&) {
    // The request is invalid, so it was not applied.
  }

  // Returns zero if the request's volume is unknown.
  VolumeId identify_volume(const LoggedRequest& line, const std::string& name) const {
    if (line.object_id) return *line.object_id;
    // Version 0.1.0 logged only the name, and could not rename. After backup_time, the name
    // therefore belongs to the backup's volume for as long as that exists.
    if (line.time < backup_time_) return {};
    const auto entry =
        volume_ids_.find(get_record_key(VolumeRecord{.name = name, .tenant = line.tenant}));
    return entry == volume_ids_.end() ? VolumeId{} : entry->second;
  }

  using Updates = std::vector<Update>;

  // The record has the request_id of its latest updates, which dates it more exactly than a clock.
  Updates::const_iterator find_first_new_update(const VolumeRecord& volume,
                                                const Updates& updates) const {
    const std::vector<std::string>& request_ids = volume.update_request_ids;
    if (request_ids.empty()) return updates.begin();
    const auto last_applied = std::ranges::find_if(
        updates, [&](const auto& entry) { return entry.request_id == request_ids.back(); });
    if (last_applied != updates.end()) return last_applied;
    return std::ranges::find_if(updates,
                                [&](const auto& entry) { return !precedes_backup(*entry.line); });
  }

  void replay_updates(VolumeId lineage_id, const Updates& updates) {
    VolumeRecord& volume = *records_.find_current_volume(lineage_id, updates.front().line->tenant);
    const std::uint64_t granted_bytes = volume.get_granted_allocation().size_bytes;
    std::uint64_t unconfirmed_bytes = 0;
    for (auto entry = find_first_new_update(volume, updates); entry != updates.end(); ++entry) {
      const Update& update = *entry;
      const LoggedRequest& line = *update.line;
      // The controller ignores the body of a request whose request_id it has applied.
      if (update.request_id &&
          std::ranges::count(volume.update_request_ids, *update.request_id) > 0)
        continue;
      const bool is_confirmed =
          line.is_confirmed || std::any_of(entry, updates.end(), [&](const auto& retry) {
            return update.request_id && retry.line->is_confirmed && retry.line->path == line.path &&
                   retry.line->body == line.body;
          });
      if (line.path == api::kUnassignPath) {
        // If this attempt timed out, its retry may be the one that was applied.
        set_assignment(volume, update.host_name, /*is_assigned=*/false);
        if (!line.is_confirmed) continue;
        // A host is unassigned only after its attachment has ended.
        if (!volume.lease.standby && is_attached_on_host(volume.lease, update.host_name))
          revoke_attachment(volume);
      } else if (!is_confirmed) {
        if (!precedes_backup(line))
          unconfirmed_bytes = std::max(unconfirmed_bytes, update.size_bytes.value_or(0));
        continue;
      }
      if (update.request_id) append_request_id(volume.update_request_ids, *update.request_id);
      if (line.path == api::kAssignPath)
        set_assignment(volume, update.host_name, /*is_assigned=*/true);
      if (!update.size_bytes) continue;
      // A lower size than the previous one has cancelled a pending increase.
      volume.size_bytes = std::max(granted_bytes, *update.size_bytes);
      unconfirmed_bytes = 0;
      resize_predecessors(volume, update.volume_id);
    }
    if (unconfirmed_bytes > volume.size_bytes)
      add_problem(volume, fmt::format("a resize to size_bytes={}", unconfirmed_bytes));
  }

  // A snapshot that the backup lacks gets the size of its predecessor.
  void resize_predecessors(const VolumeRecord& current, VolumeId resized_id) {
    for (VolumeId volume_id = resized_id; volume_id != current.volume_id;) {
      VolumeRecord* predecessor = records_.find_volume(volume_id, current.tenant);
      if (predecessor == nullptr || !successor_ids_.contains(volume_id)) return;
      predecessor->size_bytes = current.size_bytes;
      volume_id = successor_ids_.at(volume_id);
    }
  }

  void add_detach(const LoggedRequest& line) try {
    if (!line.is_confirmed) return;
    const auto report = api::decode_json<wire::LeaseReport>(line.body);
    detached_epochs_[report.volume_id].insert(report.attach_epoch.value_or(report.lease_epoch));
  } catch (const Error&) {
    // The line lacks a long body, so the volume stays attached.
  }

  // No line has the epoch of an attach, so only the members show which attachment was the last.
  void replay_detaches() {
    for (const auto& [volume_id, epochs] : detached_epochs_) {
      const auto entry = records_.get_volumes().find(volume_id);
      if (entry == records_.get_volumes().end()) continue;
      LeaseRecord& lease = records_.find_volume(volume_id, entry->second.tenant)->lease;
      std::copy_n(epochs.rbegin(), std::min(epochs.size(), kDetachedEpochCountMax),
                  std::back_inserter(get_or_create_replay(lease).detached_epochs));
    }
  }

  // A release's line has only a host's name, and no line has the epoch of an attach. The released
  // host could therefore claim the volumes that it had, unless it has been unassigned from them.
  void check_releases(const std::vector<const LoggedRequest*>& lines) {
    std::map<std::pair<std::string, std::string>, std::set<std::string>> holders;  // By volume.
    for (const auto& [key, volume_id] : volume_ids_) {
      const VolumeRecord& volume = records_.get_volumes().at(volume_id);
      std::set<std::string>& names = holders[{volume.tenant, volume.name}];
      names.emplace(volume.lease.get_attachment_holder());
      if (const auto standby = get_standby_info(volume.lease)) names.insert(standby->holder);
    }
    for (const LoggedRequest* line : lines) {
      if (precedes_backup(*line)) continue;
      try {
        if (line->path == api::kAttachPath) {
          const auto attach = api::decode_json<api::AttachRequest>(line->body);
          holders[{line->tenant, attach.volume_name}].insert(attach.holder);
          continue;
        }
        const std::string host_name = api::decode_json<api::NodeSelector>(line->body).name;
        for (auto& [volume, names] : holders) {
          const auto is_released = [&](const auto& name) {
            return is_holder_on_host(name, host_name);
          };
          if (std::erase_if(names, is_released) == 0 ||
              is_unassigned_after(*line, volume.first, volume.second, host_name))
            continue;
          problems_.push_back(fmt::format(
              "they lack the lease of volume \"{}\" of tenant \"{}\" that the release of host "
              "\"{}\" has ended, so that release must be repeated",
              volume.second, volume.first, host_name));
        }
      } catch (const Error&) {
        // The request is invalid, so it was not applied.
      }
    }
  }

  bool is_unassigned_after(const LoggedRequest& release, const std::string& tenant,
                           const std::string& volume_name, const std::string& host_name) const {
    const auto volume_id =
        volume_ids_.find(get_record_key(VolumeRecord{.name = volume_name, .tenant = tenant}));
    if (volume_id == volume_ids_.end()) return false;
    const auto updates = updates_.find(lineage_ids_.at({tenant, volume_id->second}));
    return updates != updates_.end() &&
           std::ranges::any_of(updates->second, [&](const Update& update) {
             const LoggedRequest& line = *update.line;
             return line.path == api::kUnassignPath && line.is_confirmed &&
                    line.time >= release.time && update.host_name == host_name;
           });
  }

  void add_problem(const VolumeRecord& volume, std::string_view change) {
    const std::string problem =
        fmt::format("{} of volume \"{}\" of tenant \"{}\" timed out, and may have been applied",
                    change, volume.name, volume.tenant);
    if (std::ranges::count(problems_, problem) == 0) problems_.push_back(problem);
  }

  const absl::Time backup_time_;
  RestoredRecords& records_;
  std::map<std::string, VolumeId> volume_ids_;  // By the record key in the backup.
  // By tenant, because a request can name any volume_id. Includes deleted volumes.
  std::map<std::pair<std::string, VolumeId>, VolumeId> lineage_ids_;
  std::map<VolumeId, VolumeId> successor_ids_;  // Those of replayed rollbacks.
  std::vector<Rollback> rollbacks_;
  std::map<VolumeId, Updates> updates_;  // By lineage_id.
  std::map<VolumeId, std::set<LeaseEpoch>> detached_epochs_;
  std::vector<std::string> problems_;
  absl::BitGen random_;
};

}  // namespace

std::vector<std::string> replay_requests(std::vector<LoggedRequest> requests,
                                         absl::Time backup_time,
                                         const security::ClusterKeys& cluster_keys,
                                         RestoredRecords& records) {
  std::ranges::stable_sort(requests, {}, &LoggedRequest::time);
  return RequestReplay{backup_time, records}.replay_requests(requests, cluster_keys);
}

}  // namespace keel::controller
