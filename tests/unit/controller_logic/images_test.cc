#include "control_plane/controller/logic/volumes/images.h"

#include "common/base/geometry.h"
#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

constexpr std::uint64_t kImageBytes = 128 << 20;

// Has 8 stores of 2 GiB, and the tenants "x" and "y".
class ImageTest : public PlannerTest {
 protected:
  ImageTest() {
    policy.spreads_clones = true;
    for (unsigned index = 0; index < 8; ++index) {
      nodes.push_back(test::make_heartbeat(index));
      nodes.back().stores[0].capacity_bytes = 2 * kGiB;
      send_heartbeat(index);
    }
    for (const char* name : {"x", "y"}) {
      execute_plan([&](const Context& context) {
        return plan_tenant_creation(context, {.name = name, .request_id = name});
      });
    }
  }

  // Acts as the holder of `lease`, whose volume is full of data.
  void report_snapshot_and_detach(const wire::Lease& lease) {
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.is_releasable = true;
    const std::uint64_t block_count = lease.size_bytes / kBlockBytes / lease.stripes.size();
    for (wire::StripeReport& stripe : report.stripes) {
      stripe.snapshot = {state.find_volume(lease.volume_id)->last_snapshot_id, SnapshotId{},
                         get_first_of_epoch<Sequence>(lease.lease_epoch), block_count, block_count};
    }
    detach_volume(report);
  }

  // Takes the snapshot `name`@s.
  void take_snapshot(const std::string& name, const std::string& tenant = api::kDefaultTenant) {
    execute_plan([&](const Context& context) {
      return plan_snapshot_creation(context.with_tenant(tenant), {name, "s", name + "@s"}, 0);
    });
    for (const wire::Lease& lease : run_planner()) report_snapshot_and_detach(lease);
  }

  void create_origin(std::uint64_t size_bytes = kImageBytes) {
    create_volume({.name = "a", .size_bytes = size_bytes});
    take_snapshot("a");
  }

  CopyLeases start_copy(VolumeId volume_id, const std::string& holder = "copy") {
    execute_plan(
        [&](const Context& context) { return plan_copy_attachments(context, volume_id, holder); });
    return build_copy_leases(get_context(), volume_id);
  }

  // Acts as the ImageBuilder.
  void fill_image_volumes() {
    while (!list_unfilled_volumes(state).empty()) {
      const VolumeId volume_id = list_unfilled_volumes(state).front()->volume_id;
      const CopyLeases leases = start_copy(volume_id, std::to_string(random()));
      for (const wire::Lease& lease : {leases.source, leases.destination}) {
        wire::LeaseReport report = make_clean_report(lease, ++report_number);
        report.is_releasable = true;
        detach_volume(report);
      }
      execute_plan(
          [&](const Context& context) { return plan_copy_completion(context, volume_id, 0); });
      for (const wire::Lease& lease : run_planner()) report_snapshot_and_detach(lease);
    }
  }

  void request_publication() {
    execute_plan([&](const Context& context) {
      return plan_publication(context, {.name = "image", .origin = "a@s", .request_id = "publish"});
    });
  }

  void request_clone(api::CreateVolumeRequest request, const std::string& tenant) {
    request.request_id = request.name;
    execute_plan(
        [&](const Context& context) { return plan_create(context.with_tenant(tenant), request); });
  }

  const VolumeRecord& create_clone(const api::CreateVolumeRequest& request,
                                   const std::string& tenant = api::kDefaultTenant) {
    for (int attempt_count = 1;; ++attempt_count) {
      try {
        request_clone(request, tenant);
        return state.get_volume(request.name, tenant);
      } catch (const Error& error) {
        if (error.get_code() != StatusCode::kBusy || attempt_count == 5) throw;
        fill_image_volumes();
        confirm_deletions();
      }
    }
  }

  unsigned count_admitted_volumes(api::CreateVolumeRequest request) {
    for (unsigned count = 0;; ++count) {
      try {
        request.name = request.origin.value_or("").substr(0, 1) + std::to_string(count);
        create_clone(request);
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), StatusCode::kInsufficientCapacity) << error.what();
        expect_bookings_within_capacity();
        return count;
      }
    }
  }

  wire::Lease get_lease_of(const VolumeRecord& volume) {
    return build_lease(get_context(), volume);
  }
  std::size_t count_image_volumes() { return state.get_tenant_usage(kImageTenant).volume_count; }
  void collect_caches() {
    execute_plan(std::bind_front(&CacheCollector::plan_collection, &collector));
  }
  void delete_volume(const std::string& name, const std::string& tenant = api::kDefaultTenant) {
    const VolumeId volume_id = state.get_volume(name, tenant).volume_id;
    execute_plan([&](const Context& context) {
      return plan_delete(context.with_tenant(tenant), volume_id, /*deletes_snapshots=*/true);
    });
  }

  void confirm_deletions() {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (const std::optional<MemberList> members = send_new_report(index).stores[0].members)
        nodes[index].stores[0].reconciled_revision = members->revision;
    }
    advance_time(10s);
  }

  CacheCollector collector;
};

TEST_F(ImageTest, NoLeaseHasTheKeyOfAnotherTenantsVolume) {
  create_origin();
  request_publication();
  EXPECT_ERROR(create_volume({.name = "early", .origin = "image"}), kConflict, "is pending");
  fill_image_volumes();
  const std::vector leases{
      get_lease("a"), get_lease_of(create_clone({.name = "b", .origin = "image"}, "x")),
      get_lease_of(create_clone({.name = "c", .origin = "image"}, "y")),
      get_lease_of(create_clone({.name = "d", .origin = "a@s", .origin_tenant = "default"}, "x"))};
  EXPECT_FALSE(leases[0].image_key);
  EXPECT_EQ(leases[1].image_key, leases[2].image_key);
  for (const wire::Lease& lease : leases) {
    for (const wire::Lease& other : leases) {
      EXPECT_NE(lease.volume_key, other.image_key);
      EXPECT_EQ(lease.volume_key == other.volume_key, &lease == &other);
    }
  }

  take_snapshot("b", "x");
  const wire::Lease passed_on =
      get_lease_of(create_clone({.name = "e", .origin = "b@s", .origin_tenant = "x"}, "y"));
  EXPECT_NE(passed_on.volume_key, leases[1].volume_key);
  EXPECT_NE(passed_on.image_key, leases[1].volume_key);
}

TEST_F(ImageTest, DescendantsAndRotationsKeepBothKeys) {
  create_origin();
  request_publication();
  fill_image_volumes();
  const wire::Lease expected = get_lease_of(create_clone({.name = "b", .origin = "image"}));
  take_snapshot("b");
  create_clone({.name = "c", .origin = "b@s"});
  execute_plan([&](const Context& context) {
    const SnapshotRecord& snapshot = get_snapshot(context, {"b", "s"});
    return plan_rollback(context,
                         {snapshot.volume_id, snapshot.volume_id, snapshot.snapshot_id, "r"});
  });
  cluster_keys = std::make_shared<security::ClusterKeys>(std::vector<std::string>{"key", "new"});
  execute_plan([&](const Context& context) {
    return plan_key_rotation(context, find_volumes_to_rewrap(context));
  });
  cluster_keys = std::make_shared<security::ClusterKeys>(std::vector<std::string>{"new"});
  for (const wire::Lease& lease : {get_lease("b"), get_lease("c"), attach_volume("b@s")}) {
    EXPECT_EQ(lease.volume_key, expected.volume_key);
    EXPECT_EQ(lease.image_key, expected.image_key);
  }
  EXPECT_EQ(get_lease_of(create_clone({.name = "d", .origin = "image"})).image_key,
            expected.image_key);
}

class ImageAdmissionTest
    : public ImageTest,
      public testing::WithParamInterface<std::tuple<std::string, std::uint64_t, int>> {};

TEST_P(ImageAdmissionTest, ClusterAdmitsNineTenthsAsManyClonesAsEmptyVolumes) {
  const auto& [origin, reservation_iops, seed] = GetParam();
  random.seed(seed);
  api::CreateVolumeRequest request{.size_bytes = kImageBytes,
                                   .reservation_iops = reservation_iops,
                                   .limit_iops = 100'000,
                                   .limit_bytes_per_second = kGiB,
                                   .stripe_count = 1};
  const unsigned empty_count = count_admitted_volumes(request);
  for (unsigned index = 0; index < empty_count; ++index) delete_volume(std::to_string(index));
  confirm_deletions();
  create_origin();
  if (origin == "image") {
    request_publication();
    fill_image_volumes();
    delete_volume("a");
    confirm_deletions();
  }
  request.origin = origin;
  const unsigned count = count_admitted_volumes(request);
  EXPECT_GE(count, 0.9 * empty_count);
}

// Space limits the volumes with small reservations, and IOPS the others.
INSTANTIATE_TEST_SUITE_P(, ImageAdmissionTest,
                         testing::Combine(testing::Values("image", "a@s"),
                                          testing::Values(250, 16'000), testing::Range(0, 3)));

TEST_F(ImageTest, ClonesSpreadOverAllStores) {
  create_origin();
  std::map<StoreId, unsigned> replica_counts;
  for (unsigned index = 0; index < 32; ++index) {
    const VolumeRecord& clone = create_clone({.name = std::to_string(index), .origin = "a@s"});
    EXPECT_EQ(clone.origin->name, "a@s");
    for (const std::uint32_t slot : {0, 1})
      ++replica_counts[clone.stripes[0].members[slot].store_id];
  }
  EXPECT_THAT(replica_counts, testing::SizeIs(8));
  EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, testing::Le(9))));
  EXPECT_EQ(count_image_volumes(), 3);
  EXPECT_EQ(get_status().volume_count, 33);
}

TEST_F(ImageTest, CloneDoesNotWaitForACacheThatOnlySpreadsIfItsNodeIsDown) {
  create_origin();
  for (const char* name : {"b", "c", "d"}) create_clone({.name = name, .origin = "a@s"});
  EXPECT_ERROR(create_volume({.name = "e", .origin = "a@s"}), kBusy, api::kImageCopyReason);
  for (const VolumeRecord* cache : list_unfilled_volumes(state))
    silent_nodes.insert(get_node_index(cache->stripes[0].members[0].store_id));
  advance_time(policy.node_timeout);
  const VolumeId parent_id = create_volume({.name = "e", .origin = "a@s"}).origin->volume_id;
  EXPECT_EQ(parent_id, state.get_volume("a").volume_id);
}

TEST_F(ImageTest, NextLeaderFencesAnUnfinishedCopy) {
  create_origin();
  request_publication();
  const VolumeId volume_id = describe_image(get_context(), "image").volume_id;
  const CopyLeases first = start_copy(volume_id, "first");
  start_copy(volume_id, "second");
  for (const wire::Lease& lease : {first.source, first.destination})
    EXPECT_TRUE(send_report(make_clean_report(lease, 1)).is_fenced);
}

TEST_F(ImageTest, CopyDoesNotKeepItsSourceFromBeingDeleted) {
  create_origin();
  const api::CreateVolumeRequest request{.name = "b", .stripe_count = 2, .origin = "a@s"};
  EXPECT_ERROR(create_volume(request), kBusy, api::kImageCopyReason);
  start_copy(list_unfilled_volumes(state).at(0)->volume_id);
  delete_volume("a");
  collect_caches();
  EXPECT_THAT(state.get_volumes(), testing::IsEmpty());
  for (const StoreId store_id : state.get_store_ids())
    EXPECT_EQ(state.get_store(store_id).booking.get_bytes(), 0);
}

TEST_F(ImageTest, FailedCopyRefusesItsClonesUntilItIsCollected) {
  create_origin();
  const api::CreateVolumeRequest request{.name = "b", .stripe_count = 2, .origin = "a@s"};
  EXPECT_ERROR(create_volume(request), kBusy, api::kImageCopyReason);
  const VolumeId volume_id = list_unfilled_volumes(state).at(0)->volume_id;
  start_copy(volume_id);
  execute_plan([&](const Context&) { return plan_copy_failure(state, volume_id, "a bad block"); });
  collect_caches();
  EXPECT_ERROR(create_volume(request), kConflict, "a bad block");
  advance_time(CacheCollector::kSnapshotCacheTimeout);
  collect_caches();
  EXPECT_EQ(create_clone(request).stripes.size(), 2);
}

TEST_F(ImageTest, CacheLastsWhileItHasClonesAndImageOutlivesItsSource) {
  create_origin();
  request_publication();
  fill_image_volumes();
  delete_volume("a");
  create_clone({.name = "b", .stripe_count = 4, .origin = "image"}, "x");
  const auto collect_after_timeout = [&] {
    collect_caches();
    now += CacheCollector::kImageCacheTimeout;
    collect_caches();
  };
  collect_after_timeout();
  EXPECT_EQ(describe_image(get_context(), "image").cache_count, 1);
  delete_volume("b", "x");
  collect_after_timeout();
  EXPECT_EQ(count_image_volumes(), 1);
  const VolumeId volume_id = describe_image(get_context(), "image").volume_id;
  execute_plan([&](const Context&) { return plan_image_deletion(state, volume_id); });
  EXPECT_THAT(state.get_volumes(), testing::IsEmpty());
}

TEST_F(ImageTest, CloneAboveItsQuotaStartsNoCopy) {
  create_origin();
  execute_plan([&](const Context& context) {
    return plan_tenant_update(context,
                              {.name = "x", .quota = {.volume_count = 0}, .request_id = "q"});
  });
  EXPECT_THROW(request_clone({.name = "b", .origin = "a@s", .origin_tenant = "default"}, "x"),
               Error);
  EXPECT_EQ(count_image_volumes(), 0);
}

}  // namespace
}  // namespace keel::controller
