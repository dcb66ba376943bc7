#include "front_ends/agent/attachment_manager.h"

#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>

#include "common/base/thread_time.h"
#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "front_ends/agent/export_address.h"
#include "front_ends/nvme/address.h"

namespace keel::agent {
namespace {

constexpr auto kAttachTimeout = 60s;
constexpr int kResumeDelayMillisecondsMax = 1000;
// Concurrent resumptions share the commits of etcd and of the file system.
constexpr std::size_t kResumeThreadCount = 8;

// The scan for clients takes longer with more descriptors, and gets about 1% of a CPU.
constexpr int kClientScanPeriodFactor = 100;
constexpr Duration kClientScanPeriodMax = 10s;
constexpr Duration kRecordCheckInterval = 250ms;
constexpr Duration kRecordRetryDelay = 10s;
constexpr Duration kStandbyRefreshInterval = 700ms;

// Also keeps the calling thread, and the threads that it starts later, off the cores' CPUs.
std::vector<std::unique_ptr<Core>> start_cores(const AgentConfig& config) {
  const bool is_pinned = !config.cpus.empty();
  std::vector<std::unique_ptr<Core>> cores(is_pinned ? config.cpus.size() : config.core_count);
  const auto group = std::make_shared<client::CoreGroup>(cores.size());
  for (std::uint32_t index = 0; index < cores.size(); ++index) {
    cores[index] =
        std::make_unique<Core>(index, is_pinned ? std::optional{config.cpus[index]} : std::nullopt,
                               group, config.ping_timeout);
  }
  reactor::set_allowed_cpus(reactor::get_background_cpus(config.cpus));
  return cores;
}

Endpoint get_nvme_endpoint(const AgentConfig& config, const StateStore& state_store) {
  return {config.nvme_address.value_or(derive_loopback_address(state_store.get_agent_id())).address,
          config.nvme_port};
}

AttachmentRecord make_record(const VolumeName& volume_name, const wire::Lease& lease,
                             Protocol protocol, const StateStore& state_store) {
  AttachmentRecord record{volume_name.name,
                          lease.volume_id,
                          lease.lease_epoch,
                          lease.size_bytes,
                          volume_name.tenant,
                          lease.is_read_only(),
                          lease.stripes.front().capability.qos.reservation_iops};
  for (const wire::BaseSnapshot& base : lease.base_snapshots) {
    record.base_snapshot_names[to_integer(base.snapshot_id)] = base.name;
    record.base_snapshot_sequences[to_integer(base.snapshot_id)] = base.sequences;
  }
  record.protocol = protocol;
  record.lineage_id = lease.lineage_id.value_or(lease.volume_id);
  record.lock_id = state_store.get_lock_id();
  return record;
}

// An export keeps the dirty bitmaps of the snapshots that were deleted after its attach.
void add_recorded_base_snapshots(const AttachmentRecord& record, wire::Lease& lease) {
  std::vector<wire::BaseSnapshot>& bases = lease.base_snapshots;
  for (const auto& [id, sequences] : record.base_snapshot_sequences) {
    const auto name = record.base_snapshot_names.find(id);
    const auto next =
        std::ranges::lower_bound(bases, SnapshotId{id}, {}, &wire::BaseSnapshot::snapshot_id);
    if (name != record.base_snapshot_names.end() && sequences.size() == lease.stripes.size() &&
        (next == bases.end() || next->snapshot_id != SnapshotId{id})) {
      bases.insert(next, {SnapshotId{id}, sequences, name->second});
    }
  }
}

[[noreturn]] void throw_not_attached(const VolumeName& volume_name) {
  throw Error(StatusCode::kNotFound,
              fmt::format("volume {} is not attached through this agent", to_string(volume_name)));
}

void check_protocol(const Attachment& attachment, const VolumeName& volume_name,
                    Protocol expected) {
  if (attachment.get_record().protocol == expected) return;
  const Protocol actual = attachment.get_record().protocol;
  const bool is_nbd = actual == Protocol::kNbd;
  throw Error(StatusCode::kConflict,
              fmt::format("volume {} is attached {} --{}; detach it first to change its protocol",
                          to_string(volume_name), is_nbd ? "without" : "with",
                          (is_nbd ? expected : actual) == Protocol::kNvme ? "nvme" : "vhost"));
}

void check_no_connections(const Attachment& attachment, const VolumeName& volume_name) {
  // The core may not have seen yet that a client has just closed its connection.
  constexpr Duration kDisconnectTimeout = 2s;
  const TimePoint deadline = BootClock::now() + kDisconnectTimeout;
  while (const auto count = attachment.get_info().value_or(AttachmentInfo{}).connection_count) {
    if (BootClock::now() >= deadline) {
      throw Error(StatusCode::kConflict,
                  fmt::format("volume {} is in use, with connection_count={}; stop its "
                              "clients, or use --force to disconnect them",
                              to_string(volume_name), count));
    }
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace

// Excludes other operations on one name or one volume. A thread may lock one name, and then one
// volume at a time.
class AttachmentManager::VolumeLock {
 public:
  VolumeLock(AttachmentManager& manager, LockKey key) : manager_(manager), key_(std::move(key)) {
    std::unique_lock lock(manager_.mutex_);
    manager_.condition_.wait(lock, [this] { return manager_.locked_keys_.insert(key_).second; });
  }
  VolumeLock(AttachmentManager& manager, LockKey key, std::try_to_lock_t /*tag*/)
      : manager_(manager), key_(std::move(key)) {
    const std::lock_guard lock(manager_.mutex_);
    is_locked_ = manager_.locked_keys_.insert(key_).second;
  }
  VolumeLock(const VolumeLock&) = delete;
  ~VolumeLock() {
    if (!is_locked_) return;
    const std::lock_guard lock(manager_.mutex_);
    manager_.locked_keys_.erase(key_);
    manager_.condition_.notify_all();
  }

  bool is_locked() const { return is_locked_; }

 private:
  AttachmentManager& manager_;
  LockKey key_;
  bool is_locked_ = true;
};

AttachmentManager::AttachmentManager(const AgentConfig& config)
    : nbd_listen_(config.nbd_listen),
      state_store_(config.state_directory, get_fallback_directory(config.socket_directory)),
      disconnected_clients_(config.state_directory,
                            get_fallback_directory(config.socket_directory)),
      connected_clients_(config.state_directory, get_fallback_directory(config.socket_directory)),
      cores_(start_cores(config)),
      admission_(cores_.size(), config.core_capacity_iops),
      descriptor_store_(config.socket_directory),
      export_environment_{.state_store = state_store_,
                          .client_recorder = ClientRecorder{connected_clients_},
                          .nvme_gateway = NvmeGateway{get_nvme_endpoint(config, state_store_)}},
      control_client_({.controller_urls = config.controller_access.controller_urls,
                       .token = config.controller_access.token,
                       .ca_file = config.controller_access.ca_file}),
      lease_client_(control_client_,
                    fmt::format("agent@{}/{}", config.name, state_store_.get_agent_id())),
      lease_manager_(control_client_) {
  restore_attachments();
  descriptor_store_.remove_unused_descriptors();
  try_start_nvme_gateway();
  background_thread_ =
      std::jthread(std::bind_front(&AttachmentManager::resume_all_attachments, this));
  record_thread_ = std::jthread(std::bind_front(&AttachmentManager::save_records, this));
  standby_thread_ = std::jthread(std::bind_front(&AttachmentManager::watch_standby_sizes, this));
}

// The bookings fitted their recorded cores, and might not fit in another arrangement. After a
// change of the core count, the largest go first.
void AttachmentManager::restore_attachments() {
  const auto has_core = [this](const AttachmentRecord& record) {
    return record.core_count == cores_.size() && record.core_index < cores_.size();
  };
  std::vector<AttachmentRecord> records = state_store_.load_records();
  std::ranges::sort(records, std::greater{}, [&](const AttachmentRecord& record) {
    return std::pair{has_core(record), record.reservation_iops};
  });
  std::vector<CoreBooking> bookings;
  for (AttachmentRecord& record : records) {
    bookings.push_back(admission_.restore_volume(
        record.reservation_iops, record.protocol,
        has_core(record) ? std::optional{record.core_index} : std::nullopt));
    record.core_index = bookings.back()->get_core_index();
    record.core_count = cores_.size();
  }
  // Helpers take the cores that all homes leave. The lease will correct the stripe count.
  for (std::size_t index = 0; index < records.size(); ++index) {
    bookings[index]->set_reservation(records[index].reservation_iops, kStripeCountMax);
    add_attachment(records[index], std::move(bookings[index]));
  }
}

void AttachmentManager::try_start_nvme_gateway() try {
  for (const std::shared_ptr<Attachment>& attachment : get_attachments()) {
    if (attachment->get_record().protocol == Protocol::kNvme)
      return export_environment_.nvme_gateway.listen();
  }
} catch (const Error& error) {
  logging::log_error("cannot serve the NVMe exports yet", {{"error", error.what()}});
}

AttachmentInfo AttachmentManager::attach_volume(const VolumeName& volume_name,
                                                const AttachOptions& options) {
  NvmeGateway& nvme_gateway = export_environment_.nvme_gateway;
  if (options.protocol == Protocol::kNvme) nvme_gateway.listen();
  const std::shared_ptr<Attachment> attachment = ensure_attachment(volume_name, options);
  if (options.allows_stale_memory) allow_stale_memory(*attachment);
  // Without the VolumeLock, so that a detach can end the wait.
  attachment->wait_until_attached(kAttachTimeout);
  std::optional<AttachmentInfo> info = attachment->get_info();
  if (!info) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("volume {} was detached, or the agent stopped, during the attach",
                            to_string(volume_name)));
  }
  if (info->state == AttachmentState::kFenced) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("another holder took volume {} during the attach", to_string(volume_name)));
  }
  if (info->state == AttachmentState::kAttaching) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("the nodes of volume {} did not confirm the attach within {} s, "
                            "and the agent keeps trying; check `keel cluster status`, then attach "
                            "again or detach",
                            to_string(volume_name), kAttachTimeout.count()));
  }
  if (options.protocol == Protocol::kNvme)
    info->uri =
        nvme::format_uri({nvme_gateway.get_endpoint(), attachment->get_record().secret_nqn});
  return *info;
}

void AttachmentManager::allow_stale_memory(Attachment& attachment) {
  const VolumeLock lock(*this, attachment.get_volume_id());
  if (find_attachment(attachment.get_volume_id()).get() != &attachment) return;
  attachment.allow_stale_memory();
  try_save_record(attachment);
  const AttachmentRecord& record = attachment.get_record();
  logging::log_info("allowed stale guest memory until the detach",
                    {{"tenant", record.tenant}, {"volume", record.volume_name}});
}

AttachmentInfo AttachmentManager::export_over_tcp(const VolumeName& volume_name) {
  if (!nbd_listen_) {
    throw Error(StatusCode::kInvalidArgument,
                "the volume is only on its Unix socket, because the agent's configuration has no "
                "nbd_listen; set it to an address and a port");
  }
  const VolumeId volume_id = resolve_name(volume_name).value_or(VolumeId{});
  const VolumeLock lock(*this, volume_id);
  const std::shared_ptr<Attachment> attachment = find_attachment(volume_id);
  std::optional<AttachmentInfo> info = attachment ? attachment->get_info() : std::nullopt;
  if (!info) throw_not_attached(volume_name);
  check_protocol(*attachment, volume_name, Protocol::kNbd);
  const auto create_uri = [&](const KeyIdentity& identity) {
    return format_tcp_uri(*nbd_listen_, identity, state_store_.create_pre_shared_key(identity));
  };
  info->uri = create_uri({volume_id, /*is_read_only=*/false});
  info->read_only_uri = create_uri({volume_id, /*is_read_only=*/true});
  return *info;
}

std::optional<tls::ExportAccess> AttachmentManager::find_export_access(
    const std::string& identity) const {
  const std::optional<KeyIdentity> parsed = parse_key_identity(identity);
  const auto key = parsed ? state_store_.find_pre_shared_key(*parsed) : std::nullopt;
  const std::shared_ptr<Attachment> attachment = key ? find_attachment(parsed->volume_id) : nullptr;
  if (attachment == nullptr) return std::nullopt;
  const std::filesystem::path& directory = descriptor_store_.get_socket_directory();
  const VolumeId lineage_id = attachment->get_lineage_id();
  return tls::ExportAccess{*key, parsed->is_read_only
                                     ? get_read_only_socket_path(directory, lineage_id)
                                     : get_socket_path(directory, lineage_id, Protocol::kNbd)};
}

void AttachmentManager::detach_volume(const VolumeName& volume_name, bool force) {
  const VolumeLock name_lock(*this, volume_name);
  std::optional<VolumeId> volume_id;
  try {
    volume_id = resolve_name(volume_name);
  } catch (const Error&) {
    // The recorded name may be another volume's by now, so it must not disconnect a client.
    const std::vector<VolumeId> recorded_ids = list_volume_ids(volume_name);
    if (recorded_ids.size() != 1) throw;
    volume_id = recorded_ids.front();
    const std::shared_ptr<Attachment> attachment = find_attachment(*volume_id);
    if (std::exchange(force, false) && attachment != nullptr &&
        attachment->get_info().value_or(AttachmentInfo{}).connection_count > 0) {
      throw;
    }
  }
  if (volume_id && try_detach_volume(volume_name, *volume_id, force)) return;
  for (const VolumeId deleted_id : list_volume_ids(volume_name))
    if (try_detach_volume(volume_name, deleted_id, force)) return;
  throw_not_attached(volume_name);
}

bool AttachmentManager::try_detach_volume(const VolumeName& volume_name, VolumeId volume_id,
                                          bool force) {
  const VolumeLock lock(*this, volume_id);
  const std::shared_ptr<Attachment> attachment = find_attachment(volume_id);
  if (attachment == nullptr)
    return lease_client_.release_unused_lease(volume_name.tenant, volume_id);
  if (!force) check_no_connections(*attachment, volume_name);
  if (attachment->needs_lease()) resume_attachment(*attachment);
  if (!record_disconnected_clients(*attachment)) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("the agent cannot record the clients of volume {} in its "
                            "state_directory or socket_directory, so they could reconnect to a "
                            "later attachment; end them, or repair a directory",
                            to_string(volume_name)));
  }
  connected_clients_.remove_awaited_clients(attachment->get_record());
  // The record goes first: if it outlived the lease, a restart would attach the volume again.
  state_store_.remove_record(volume_id);
  remove_attachment(*attachment);
  std::optional<Error> error = attachment->detach();
  try {
    // An interrupted attach may have acquired a lease.
    if (attachment->get_record().is_superseded)
      lease_client_.release_unused_lease(volume_name.tenant, volume_id);
  } catch (const Error& release_error) {
    error = release_error;
  }
  if (error) {
    throw Error(error->get_code(),
                fmt::format("volume {} is no longer exported, but its lease was not released; "
                            "detach it again: {}",
                            to_string(volume_name), error->what()));
  }
  logging::log_info("detached a volume",
                    {{"tenant", volume_name.tenant}, {"volume", volume_name.name}});
  return true;
}

std::optional<AttachmentInfo> AttachmentManager::look_up_attachment(const VolumeName& volume_name) {
  const VolumeLock name_lock(*this, volume_name);
  std::vector<VolumeId> volume_ids;
  try {
    if (const auto volume_id = resolve_name(volume_name)) volume_ids.push_back(*volume_id);
  } catch (const Error&) {
    if (list_volume_ids(volume_name).size() != 1) throw;
  }
  std::ranges::copy(list_volume_ids(volume_name), std::back_inserter(volume_ids));
  for (const VolumeId volume_id : volume_ids)
    if (const auto attachment = find_attachment(volume_id)) return attachment->get_info();
  return std::nullopt;
}

std::vector<AttachmentInfo> AttachmentManager::list_attachments() const {
  std::vector<AttachmentInfo> infos;
  for (const auto& attachment : get_attachments()) {
    if (auto info = attachment->get_info()) infos.push_back(std::move(*info));
  }
  std::ranges::sort(infos, {}, &AttachmentInfo::volume_name);
  return infos;
}

std::vector<VolumeSample> AttachmentManager::sample_volumes() const {
  std::vector<VolumeSample> samples;
  for (const auto& attachment : get_attachments()) {
    if (auto sample = attachment->get_sample()) samples.push_back(std::move(*sample));
  }
  return samples;
}

std::vector<CoreSample> AttachmentManager::sample_cores() const {
  std::vector<CoreSample> samples;
  for (const auto& core : cores_) {
    samples.push_back(
        {core->run_function([&] { return core->get_engine().get_network_statistics(); }),
         core->get_work_time()});
  }
  return samples;
}

void AttachmentManager::stop() {
  background_thread_.request_stop();
  record_thread_.request_stop();
  standby_thread_.request_stop();
  control_client_.cancel_calls();
  export_environment_.nvme_gateway.stop();
  save_connected_clients(/*is_final=*/true);
  disconnected_clients_.repeat_failed_save();
  for (const auto& attachment : get_attachments()) {
    const VolumeLock lock(*this, attachment->get_volume_id());
    attachment->close();
    if (attachment->has_changed() && find_attachment(attachment->get_volume_id()) == attachment)
      try_save_record(*attachment);
  }
}

std::optional<VolumeId> AttachmentManager::resolve_name(const VolumeName& volume_name) {
  const std::vector<VolumeId> recorded_ids = list_volume_ids(volume_name);
  const std::optional<api::VolumeInfo> volume = lease_client_.find_volume(volume_name);
  for (const VolumeId volume_id : recorded_ids) {
    if (volume && volume->volume_id == volume_id) continue;
    if (const auto renamed = lease_client_.find_volume(volume_name.tenant, volume_id))
      rename_attachment(volume_id, renamed->name);
  }
  if (!volume) return std::nullopt;
  rename_attachment(volume->volume_id, volume->name);
  return volume->volume_id;
}

void AttachmentManager::rename_attachment(VolumeId volume_id, const std::string& name) {
  const VolumeLock volume_lock(*this, volume_id);
  const std::shared_ptr<Attachment> attachment = find_attachment(volume_id);
  if (attachment == nullptr || attachment->get_record().volume_name == name) return;
  {
    const std::lock_guard lock(mutex_);
    entries_.at(volume_id).volume_name.name = name;
  }
  attachment->set_name(name);
  try_save_record(*attachment);
}

std::vector<VolumeId> AttachmentManager::list_volume_ids(const VolumeName& volume_name) const {
  const std::lock_guard lock(mutex_);
  std::vector<VolumeId> volume_ids;
  for (const auto& [volume_id, entry] : entries_)
    if (entry.volume_name == volume_name) volume_ids.push_back(volume_id);
  return volume_ids;
}

std::shared_ptr<Attachment> AttachmentManager::ensure_attachment(const VolumeName& volume_name,
                                                                 const AttachOptions& options) {
  const VolumeLock name_lock(*this, volume_name);
  attach_slots_.acquire();
  const absl::Cleanup release_slot = [this] { attach_slots_.release(); };
  const std::optional<VolumeId> volume_id = resolve_name(volume_name);
  if (options.is_standby && volume_id)
    lease_client_.check_destination(volume_name.tenant, *volume_id);
  const std::vector<VolumeId> recorded_ids = list_volume_ids(volume_name);
  std::optional<VolumeLock> lock;
  if (volume_id) lock.emplace(*this, *volume_id);
  std::shared_ptr<Attachment> previous = volume_id ? find_attachment(*volume_id) : nullptr;
  bool is_continued = false;
  if (previous != nullptr) {
    if (previous->needs_lease()) resume_attachment(*previous);
    is_continued = has_current_lease(*previous);
    if (is_continued) {
      check_protocol(*previous, volume_name, options.protocol);
      const bool is_standby =
          previous->get_info().value_or(AttachmentInfo{}).state == AttachmentState::kStandby;
      if (!is_standby || !options.is_forced) return previous;
    }
  } else if (get_attachments().size() >= kAttachmentCountMax) {
    throw Error(
        StatusCode::kInsufficientCapacity,
        fmt::format("this agent has its maximum of {} volumes; detach one", kAttachmentCountMax));
  }

  // These come first, because a forced attach must not fence a holder and then be refused.
  if (volume_id && !is_continued) check_former_clients(volume_name, *volume_id, options);
  const auto volume = lease_client_.find_volume(volume_name);
  // After a rollback, the volume has the socket of another identifier.
  if (volume && volume->lineage_id && !is_continued)
    check_former_clients(volume_name, *volume->lineage_id, options);
  CoreBooking booking = admission_.admit_volume(
      volume ? volume->qos.reservation_iops : 0, options.protocol,
      volume ? volume->stripe_count : 1, previous ? previous->get_core_shares() : CoreShares{});
  // Otherwise a restart could give the new lease to the old export and its clients.
  if (previous != nullptr && !is_continued) previous->mark_superseded(state_store_);
  const wire::Lease lease = lease_client_.acquire_lease(volume_name, volume_id, options);
  if (!lock) lock.emplace(*this, lease.volume_id);
  try {
    // A fenced TCP client could reconnect with the key.
    if (!is_continued && !options.allows_reconnect &&
        !lease.stripes.front().capability.is_read_only)
      state_store_.remove_pre_shared_keys(lease.volume_id);
  } catch (const Error&) {
    lease_client_.release_unused_lease(lease.tenant, lease.volume_id);
    throw;
  }
  close_attachment(lease.volume_id);
  close_predecessors(lease);
  std::shared_ptr<Attachment> attachment =
      export_lease(lease, std::move(booking), is_continued ? previous.get() : nullptr);
  admit_former_clients(lease, options.protocol);
  for (const VolumeId deleted_id : recorded_ids) {
    if (deleted_id == lease.volume_id) continue;
    lock.emplace(*this, deleted_id);
    state_store_.remove_record(deleted_id);
    close_attachment(deleted_id);
  }
  return attachment;
}

void AttachmentManager::check_former_clients(const VolumeName& volume_name, VolumeId volume_id,
                                             const AttachOptions& options) const {
  if (options.allows_reconnect) return;
  std::vector<ClientProcess> processes =
      disconnected_clients_.list_clients(volume_id, options.protocol);
  for (const std::shared_ptr<Attachment>& attachment : get_attachments()) {
    const AttachmentRecord& record = attachment->get_record();
    if ((record.volume_id == volume_id || record.lineage_id == volume_id) &&
        record.protocol == options.protocol && !record.is_read_only) {
      std::ranges::move(list_clients(*attachment), std::back_inserter(processes));
    }
  }
  for (const ClientProcess& process : processes) {
    if (std::ranges::count(options.caller_process_ids, process.process_id) > 0) continue;
    const std::string client = process.process_id == 0
                                   ? "a process outside the agent's PID namespace"
                                   : fmt::format("process {}", process.process_id);
    throw Error(
        StatusCode::kConflict,
        fmt::format("{} used an earlier attachment of volume {}, and could reconnect "
                    "and overwrite later data; end it, {} use --allow-reconnect",
                    client, to_string(volume_name), process.process_id == 0 ? "and then" : "or"));
  }
}

// An idle NBD client reconnects only at its next request, which can follow this attachment's end.
void AttachmentManager::admit_former_clients(const wire::Lease& lease, Protocol protocol) {
  const VolumeId lineage_id = lease.lineage_id.value_or(lease.volume_id);
  bool is_saved = true;
  for (const ClientProcess& process : disconnected_clients_.list_clients(lineage_id, protocol)) {
    // The end of a process outside the PID namespace is invisible, so it would be awaited for ever.
    if (process.process_id != 0)
      is_saved &= connected_clients_.add_awaited_client({lease.volume_id, process});
  }
  if (is_saved) disconnected_clients_.remove_clients(lineage_id, protocol);
}

std::vector<ClientProcess> AttachmentManager::list_clients(const Attachment& attachment) const {
  // An NVMe host loses its secret with the attachment.
  if (attachment.get_record().protocol == Protocol::kNvme) return {};
  std::vector<ClientProcess> processes =
      connected_clients_.list_awaited_clients(attachment.get_record());
  const std::vector<ClientProcess> saved_processes =
      connected_clients_.list_saved_clients(attachment.get_volume_id());
  // connection_count omits a connection that waits in the RecordingListener.
  if (saved_processes.empty() &&
      attachment.get_info().value_or(AttachmentInfo{}).connection_count == 0)
    return processes;
  auto scanned_processes = list_client_processes();
  std::ranges::copy(
      scanned_processes ? (*scanned_processes)[get_export_path(attachment)] : saved_processes,
      std::back_inserter(processes));
  return processes;
}

std::filesystem::path AttachmentManager::get_export_path(const Attachment& attachment) const {
  return get_socket_path(descriptor_store_.get_socket_directory(), attachment.get_lineage_id(),
                         attachment.get_record().protocol);
}

void AttachmentManager::save_connected_clients(bool is_final) {
  const auto scan_clients = [this]() -> std::optional<ConnectedClients::ClientSet> {
    auto processes = list_client_processes();
    if (!processes) return std::nullopt;
    ConnectedClients::ClientSet clients;
    for (const std::shared_ptr<Attachment>& attachment : get_attachments()) {
      if (attachment->get_record().is_read_only) continue;
      for (const ClientProcess& process : (*processes)[get_export_path(*attachment)])
        clients.insert({attachment->get_volume_id(), process});
    }
    return clients;
  };
  connected_clients_.update_clients(scan_clients, is_final);
}

bool AttachmentManager::record_disconnected_clients(const Attachment& attachment) {
  return attachment.get_record().is_read_only ||
         disconnected_clients_.add_clients(attachment.get_record(), list_clients(attachment));
}

// A fenced export from before a rollback would have the same socket.
void AttachmentManager::close_predecessors(const wire::Lease& lease) {
  for (const std::shared_ptr<Attachment>& attachment : get_attachments()) {
    if (attachment->get_lineage_id() != lease.lineage_id) continue;
    const VolumeLock lock(*this, attachment->get_volume_id());
    state_store_.remove_record(attachment->get_volume_id());
    close_attachment(attachment->get_volume_id());
  }
}

bool AttachmentManager::has_current_lease(const Attachment& attachment) const {
  const std::optional<AttachmentInfo> info = attachment.get_info();
  if (!info || info->state == AttachmentState::kFenced) return false;
  // An idle volume learns of a takeover only with its next report, so the controller decides.
  try {
    return lease_client_.is_attached(attachment.get_record());
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kUnavailable) return true;
    throw;
  }
}

std::shared_ptr<Attachment> AttachmentManager::export_lease(const wire::Lease& lease,
                                                            CoreBooking booking,
                                                            const Attachment* continued) {
  const VolumeName volume_name{lease.volume_name, lease.tenant};
  AttachmentRecord record = make_record(volume_name, lease, booking->get_protocol(), state_store_);
  record.core_index = booking->get_core_index();
  record.core_count = cores_.size();
  if (record.protocol == Protocol::kNvme) record.secret_nqn = nvme::generate_secret_nqn();
  if (continued != nullptr) {
    record.has_handed_over = continued->has_handed_over();
    record.allows_stale_memory = continued->get_record().allows_stale_memory;
  }
  std::shared_ptr<Attachment> attachment;
  try {
    state_store_.save_record(record);
    attachment = add_attachment(record, std::move(booking));
  } catch (const Error&) {
    state_store_.remove_record(record.volume_id);
    lease_client_.release_unused_lease(lease.tenant, lease.volume_id);
    throw;
  }
  if (is_stopped()) {
    // stop() may have missed it. The next agent resumes it from its record.
    attachment->close();
    return attachment;
  }
  attachment->hold_lease(lease_manager_, lease);
  logging::log_info("attached a volume", {{"tenant", volume_name.tenant},
                                          {"volume", volume_name.name},
                                          {"lease_epoch", lease.lease_epoch}});
  return attachment;
}

std::shared_ptr<Attachment> AttachmentManager::add_attachment(const AttachmentRecord& record,
                                                              CoreBooking booking) {
  const std::lock_guard lock(mutex_);
  Core& core = *cores_[booking->get_core_index()];
  auto attachment = std::make_shared<Attachment>(
      core, std::move(booking), record,
      descriptor_store_.open_export(record.lineage_id, record.protocol), export_environment_);
  entries_[record.volume_id] = {attachment, record.get_name()};
  return attachment;
}

void AttachmentManager::remove_attachment(const Attachment& attachment) {
  const std::lock_guard lock(mutex_);
  entries_.erase(attachment.get_volume_id());
  descriptor_store_.remove_export(attachment.get_lineage_id(), attachment.get_record().protocol);
}

void AttachmentManager::close_attachment(VolumeId volume_id) {
  const std::shared_ptr<Attachment> attachment = find_attachment(volume_id);
  if (attachment == nullptr) return;
  // These clients belong to a deleted volume, or the attach admits them to its new export.
  record_disconnected_clients(*attachment);
  connected_clients_.remove_awaited_clients(attachment->get_record());
  remove_attachment(*attachment);
  attachment->close();
}

std::shared_ptr<Attachment> AttachmentManager::find_attachment(VolumeId volume_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(volume_id);
  return entry == entries_.end() ? nullptr : entry->second.attachment;
}

std::vector<std::shared_ptr<Attachment>> AttachmentManager::get_attachments() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Attachment>> attachments;
  attachments.reserve(entries_.size());
  for (const auto& [volume_id, entry] : entries_) attachments.push_back(entry.attachment);
  return attachments;
}

void AttachmentManager::resume_all_attachments(const std::stop_token& stop_token) {
  std::array<std::vector<std::shared_ptr<Attachment>>, kResumeThreadCount> batches;
  for (std::size_t count = 0; const auto& attachment : get_attachments()) {
    batches[count++ % batches.size()].push_back(attachment);
  }
  std::vector<std::jthread> threads;
  for (const auto& batch : batches) {
    if (!batch.empty()) threads.emplace_back([&] { resume_attachments(batch, stop_token); });
  }
}

void AttachmentManager::resume_attachments(
    const std::vector<std::shared_ptr<Attachment>>& attachments,
    const std::stop_token& stop_token) {
  absl::BitGen random;
  for (bool has_failed = true; has_failed && !stop_token.stop_requested();) {
    has_failed = false;
    for (const auto& attachment : attachments) {
      VolumeName volume_name;
      try {
        const VolumeLock lock(*this, attachment->get_volume_id());
        volume_name = attachment->get_record().get_name();
        if (attachment->needs_lease()) resume_attachment(*attachment);
      } catch (const Error& error) {
        if (stop_token.stop_requested()) return;
        logging::log_warning("cannot resume a volume yet", {{"tenant", volume_name.tenant},
                                                            {"volume", volume_name.name},
                                                            {"error", error.what()}});
        has_failed = true;
        const std::chrono::milliseconds delay{
            absl::Uniform(random, 0, kResumeDelayMillisecondsMax)};
        std::unique_lock lock(mutex_);
        condition_.wait_for(lock, stop_token, delay, [] { return false; });
      }
    }
  }
}

void AttachmentManager::resume_attachment(Attachment& attachment) {
  const AttachmentRecord& record = attachment.get_record();
  std::optional<wire::Lease> lease =
      lease_client_.resume_lease(record, record.lock_id == state_store_.get_lock_id());
  if (!lease) {
    logging::log_warning("the volume was deleted or has moved to another holder; it stays fenced",
                         {{"tenant", record.tenant}, {"volume", record.volume_name}});
    return attachment.fence();
  }
  add_recorded_base_snapshots(record, *lease);
  attachment.update_record(make_record(record.get_name(), *lease, record.protocol, state_store_));
  try_save_record(attachment);  // LeaseClient also recovers a lease that is not recorded.
  attachment.hold_lease(lease_manager_, *lease);
  logging::log_info("resumed a volume", {{"tenant", record.tenant},
                                         {"volume", record.volume_name},
                                         {"lease_epoch", lease->lease_epoch}});
}

void AttachmentManager::save_records(const std::stop_token& stop_token) {
  TimePoint retry_time = kImmediately;
  TimePoint scan_time = kImmediately;
  while (!stop_token.stop_requested()) {
    if (const TimePoint start_time = BootClock::now(); start_time >= scan_time) {
      const Duration start_cpu_time = get_thread_time();
      save_connected_clients(/*is_final=*/false);
      scan_time = start_time +
                  std::min<Duration>(kClientScanPeriodFactor * (get_thread_time() - start_cpu_time),
                                     kClientScanPeriodMax);
    }
    const bool repeats_failures = BootClock::now() >= retry_time;
    if (repeats_failures) {
      retry_time = BootClock::now() + kRecordRetryDelay;
      disconnected_clients_.repeat_failed_save();
      try_start_nvme_gateway();
    }
    for (const auto& attachment : get_attachments()) {
      if (!attachment->has_changed() && !(repeats_failures && attachment->has_unsaved_record()))
        continue;
      // The lock's owner may be waiting for a controller.
      const VolumeLock lock(*this, attachment->get_volume_id(), std::try_to_lock);
      if (lock.is_locked() && find_attachment(attachment->get_volume_id()) == attachment)
        try_save_record(*attachment);
    }
    export_environment_.save_signal.wait_for(stop_token, kRecordCheckInterval);
  }
}

// It has a thread of its own, because each call can wait for a controller.
void AttachmentManager::watch_standby_sizes(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    refresh_standby_sizes();
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kStandbyRefreshInterval, [] { return false; });
  }
}

void AttachmentManager::refresh_standby_sizes() {
  for (const auto& attachment : get_attachments()) {
    if (!attachment->is_standby()) continue;
    const AttachmentRecord& record = attachment->get_record();
    try {
      if (const auto volume = lease_client_.find_volume(record.tenant, record.volume_id))
        attachment->raise_size(volume->size_bytes);
    } catch (const Error& error) {
      // The lease reporter logs the outage.
      if (error.get_code() == StatusCode::kUnavailable) return;
    }
  }
}

void AttachmentManager::try_save_record(Attachment& attachment) try {
  attachment.save_record(state_store_);
} catch (const Error& error) {
  const AttachmentRecord& record = attachment.get_record();
  logging::log_warning(
      "cannot update the record of a volume yet",
      {{"tenant", record.tenant}, {"volume", record.volume_name}, {"error", error.what()}});
}

}  // namespace keel::agent
