#pragma once

#include "control_plane/api/json_fields.h"
#include "control_plane/controller/logic/state/records.h"

// The fields of the types that both etcd and the effect log store.

namespace keel::api {

KEEL_JSON_FIELDS(controller::DrainEffect, node_name, is_draining, draining_store_ids);
KEEL_JSON_FIELDS(controller::LoggedVolumeRecord, volume_id, tenant, size_bytes, tier, qos,
                 overrides, granted_allocation, host_names, lease_epoch, attach_epoch,
                 has_attachment_ended, holder, standby, revision, abandoned_members, is_reader,
                 is_deleted, target_copy_count, stripe_copy_counts, backup_job_id);

}  // namespace keel::api
