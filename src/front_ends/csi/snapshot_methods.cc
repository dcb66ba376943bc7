#include <fmt/core.h>

#include "front_ends/csi/catalog.h"
#include "front_ends/csi/fields.h"
#include "front_ends/csi/services.h"

namespace keel::csi {
namespace {

using Snapshots = std::vector<api::SnapshotInfo>;

v1::SnapshotEntry make_entry(const api::SnapshotInfo& snapshot) {
  v1::SnapshotEntry entry;
  *entry.mutable_snapshot() = describe_snapshot(snapshot);
  return entry;
}

// Returns the tenant's snapshots that are named `name`, in the order of their volumes' names.
Snapshots list_named_snapshots(api::ControlClient& client, const std::string& name) {
  Snapshots snapshots;
  for (std::optional<std::string> start_after = ""; start_after;) {
    api::SnapshotPage page = client.list_snapshot_page(*start_after, name);
    std::ranges::move(page.snapshots, std::back_inserter(snapshots));
    start_after = std::move(page.next_start_after);
  }
  return snapshots;
}

// It returns only a complete snapshot, because the caller may thaw its application at the response.
v1::SnapshotEntry create_snapshot(api::ControlClient& client,
                                  const v1::CreateSnapshotRequest& request) {
  const api::SnapshotName name{require_field("source_volume_id", request.source_volume_id()),
                               derive_name(require_field("name", request.name()))};
  validate_snapshot_parameters(request.parameters());
  for (const api::SnapshotInfo& snapshot : list_named_snapshots(client, name.name)) {
    if (snapshot.volume_name == name.volume_name) continue;
    throw CallError(CallCode::kAlreadyExists,
                    fmt::format("snapshot \"{}\" has that name", get_snapshot_id(snapshot)));
  }
  return make_entry(ensure_snapshot(client, name));
}

Snapshots list_volume_snapshots(api::ControlClient& client, const std::string& volume_name) {
  return find_object([&] { return client.list_snapshots(volume_name); }).value_or(Snapshots{});
}

// Entries are in the order of their volumes' names, and then of their own.
v1::ListSnapshotsResponse list_snapshots(api::ControlClient& client,
                                         const v1::ListSnapshotsRequest& request) {
  const int page_size = get_page_size(request.max_entries());
  const api::SnapshotName last =
      api::split_snapshot_name(parse_page_token(request.starting_token()))
          .value_or(api::SnapshotName{});
  const std::string& source_name = request.source_volume_id();
  const auto get_key = [](const auto& named) { return std::tie(named.volume_name, named.name); };
  Snapshots snapshots;
  const auto add_snapshots = [&](const Snapshots& candidates) {
    std::ranges::copy_if(candidates, std::back_inserter(snapshots), [&](const auto& snapshot) {
      return !is_temporary(snapshot) && get_key(snapshot) > get_key(last) &&
             (source_name.empty() || snapshot.volume_name == source_name);
    });
  };
  if (!request.snapshot_id().empty()) {
    if (const auto snapshot = find_snapshot(client, request.snapshot_id()))
      add_snapshots({*snapshot});
  } else if (!source_name.empty()) {
    add_snapshots(list_volume_snapshots(client, source_name));
  } else {
    add_snapshots(list_volume_snapshots(client, last.volume_name));
    std::optional<std::string> start_after = last.volume_name;
    while (start_after && std::ssize(snapshots) <= page_size) {
      api::SnapshotPage page = client.list_snapshot_page(*start_after);
      add_snapshots(page.snapshots);
      start_after = std::move(page.next_start_after);
    }
  }
  std::ranges::sort(snapshots, {}, get_key);
  v1::ListSnapshotsResponse response;
  if (std::ssize(snapshots) > page_size) {
    snapshots.resize(page_size);
    response.set_next_token(format_page_token(get_snapshot_id(snapshots.back())));
  }
  for (const api::SnapshotInfo& snapshot : snapshots)
    *response.add_entries() = make_entry(snapshot);
  return response;
}

}  // namespace

void add_snapshot_methods(Methods& methods, api::ControlClient& client) {
  const auto bind = [&](auto function) { return std::bind_front(function, std::ref(client)); };
  methods.add_exclusive_method<v1::CreateSnapshotRequest>(
      "Controller/CreateSnapshot", [](const auto& request) { return "@" + request.name(); },
      bind(create_snapshot));
  methods.add_method<v1::SnapshotSelector>("Controller/DeleteSnapshot", [&](const auto& request) {
    delete_snapshot(client, require_field("snapshot_id", request.snapshot_id()));
    return v1::Empty{};
  });
  methods.add_method<v1::SnapshotSelector>("Controller/GetSnapshot", [&](const auto& request) {
    return make_entry(get_snapshot(client, require_field("snapshot_id", request.snapshot_id())));
  });
  methods.add_method<v1::ListSnapshotsRequest>("Controller/ListSnapshots", bind(list_snapshots));
}

}  // namespace keel::csi
