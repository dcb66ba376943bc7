#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <semaphore>
#include <set>
#include <string>
#include <thread>
#include <variant>
#include <vector>

#include "front_ends/agent/agent_daemon.h"
#include "front_ends/agent/attachment.h"
#include "front_ends/agent/connected_clients.h"
#include "front_ends/agent/core_admission.h"
#include "front_ends/agent/disconnected_clients.h"
#include "front_ends/agent/lease_client.h"
#include "front_ends/agent/tls/session.h"

namespace keel::agent {

inline constexpr std::size_t kAttachmentCountMax = 4096;

// The agent's attachments, and the cores that serve them. Any number of threads may call it at
// once; operations on one volume run one at a time. See AgentClient for the operations.
//
// A VolumeId identifies an attachment. Its name is only a label, because a rename, a deletion or a
// restore can give that name to another volume.
class AttachmentManager {
 public:
  // Exports the recorded volumes, and starts to resume their leases in the background.
  explicit AttachmentManager(const AgentConfig& config);
  // No other call may be in progress.
  ~AttachmentManager() { stop(); }

  AttachmentInfo attach_volume(const VolumeName& volume_name, const AttachOptions& options);
  AttachmentInfo export_over_tcp(const VolumeName& volume_name);
  void detach_volume(const VolumeName& volume_name, bool force);
  std::optional<AttachmentInfo> look_up_attachment(const VolumeName& volume_name);
  std::vector<AttachmentInfo> list_attachments() const;
  std::vector<VolumeSample> sample_volumes() const;
  std::vector<CoreSample> sample_cores() const;  // By core.

  std::optional<tls::ExportAccess> find_export_access(const std::string& identity) const;

  // Closes every export, keeping its record and its lease, and makes calls in progress end soon.
  void stop();

 private:
  using LockKey = std::variant<VolumeName, VolumeId>;
  class VolumeLock;

  bool is_stopped() const { return record_thread_.get_stop_token().stop_requested(); }

  void restore_attachments();
  // If there is an NVMe export. Only logs a failure.
  void try_start_nvme_gateway();

  // Returns the volume that has the name now. Afterwards, any other attachment with this name is
  // that of a deleted volume. Only a controller knows of a rename, so it needs one.
  std::optional<VolumeId> resolve_name(const VolumeName& volume_name);
  void rename_attachment(VolumeId volume_id, const std::string& name);
  std::vector<VolumeId> list_volume_ids(const VolumeName& volume_name) const;

  std::shared_ptr<Attachment> ensure_attachment(const VolumeName& volume_name,
                                                const AttachOptions& options);
  // Throws kConflict if a new export would get the clients of one that has ended. `volume_id` may
  // also be the lineage's.
  void check_former_clients(const VolumeName& volume_name, VolumeId volume_id,
                            const AttachOptions& options) const;
  // Makes them clients of the attachment that gets `lease`.
  void admit_former_clients(const wire::Lease& lease, Protocol protocol);
  // Includes those that have yet to reconnect.
  std::vector<ClientProcess> list_clients(const Attachment& attachment) const;
  std::filesystem::path get_export_path(const Attachment& attachment) const;
  void save_connected_clients(bool is_final);
  // Returns whether the next agent would know them.
  bool record_disconnected_clients(const Attachment& attachment);
  void close_predecessors(const wire::Lease& lease);
  void allow_stale_memory(Attachment& attachment);
  bool has_current_lease(const Attachment& attachment) const;
  // `continued` is the standby that a forced attach replaces, or null.
  std::shared_ptr<Attachment> export_lease(const wire::Lease& lease, CoreBooking booking,
                                           const Attachment* continued);
  std::shared_ptr<Attachment> add_attachment(const AttachmentRecord& record, CoreBooking booking);
  void remove_attachment(const Attachment& attachment);
  // Closes any attachment of the volume, whose lease must have ended, and keeps its files.
  void close_attachment(VolumeId volume_id);
  // Returns false if the agent has neither an attachment nor a lease of the volume.
  bool try_detach_volume(const VolumeName& volume_name, VolumeId volume_id, bool force);
  std::shared_ptr<Attachment> find_attachment(VolumeId volume_id) const;
  std::vector<std::shared_ptr<Attachment>> get_attachments() const;

  void resume_all_attachments(const std::stop_token& stop_token);
  void resume_attachments(const std::vector<std::shared_ptr<Attachment>>& attachments,
                          const std::stop_token& stop_token);
  void resume_attachment(Attachment& attachment);
  // Records new bookings, sizes and handovers, and repeats the saves that have failed. NBD
  // handshakes wait for the size, and a handover waits for its record.
  void save_records(const std::stop_token& stop_token);
  // A standby gets no grants, but its NBD handshake needs the size.
  void watch_standby_sizes(const std::stop_token& stop_token);
  void refresh_standby_sizes();
  // Only logs a failure.
  void try_save_record(Attachment& attachment);

  std::optional<Endpoint> nbd_listen_;
  StateStore state_store_;
  DisconnectedClients disconnected_clients_;
  ConnectedClients connected_clients_;
  std::vector<std::unique_ptr<Core>> cores_;
  CoreAdmission admission_;
  DescriptorStore descriptor_store_;  // Used under mutex_.
  ExportEnvironment export_environment_;
  api::ControlClient control_client_;
  LeaseClient lease_client_;
  leases::LeaseManager lease_manager_;

  // Bounds the load that the attaches of a booting host put on the controllers.
  std::counting_semaphore<> attach_slots_{32};

  struct Entry {
    std::shared_ptr<Attachment> attachment;
    VolumeName volume_name;
  };

  mutable std::mutex mutex_;  // Guards the following. Never held during a call to a controller.
  std::condition_variable_any condition_;
  std::set<LockKey> locked_keys_;
  std::map<VolumeId, Entry> entries_;

  std::jthread background_thread_;
  std::jthread record_thread_;
  std::jthread standby_thread_;
};

}  // namespace keel::agent
