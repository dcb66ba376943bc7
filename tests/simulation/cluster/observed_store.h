#pragma once

#include <map>
#include <memory>

#include "data_plane/store/store.h"
#include "simulation/cluster/context.h"

namespace keel::simulation {

// Forwards to a real store, and traces and counts what the shard does to its members.
class ObservedStore final : public store::Store {
 public:
  ObservedStore(Context& context, HostId host, std::unique_ptr<store::Store> store)
      : context_(context), host_(host), store_(std::move(store)) {}

  bool poll(TimePoint now) override { return store_->poll(now); }
  bool poll_requests(TimePoint now) override { return store_->poll_requests(now); }
  TimePoint get_background_deadline() const override { return store_->get_background_deadline(); }
  TimePoint get_next_deadline() const override { return store_->get_next_deadline(); }
  store::StoreStatus get_status() const override { return store_->get_status(); }
  std::string get_error() const override { return store_->get_error(); }
  StoreId get_store_id() const override { return store_->get_store_id(); }
  store::StoreUsage get_usage() const override { return store_->get_usage(); }
  bool is_waiting_for_growth() const override { return store_->is_waiting_for_growth(); }
  Duration get_write_delay() const override { return store_->get_write_delay(); }
  Duration get_growth_delay() const override { return store_->get_growth_delay(); }
  store::DeviceLoad get_device_load() const override { return store_->get_device_load(); }
  TimePoint get_oldest_request_time() const override { return store_->get_oldest_request_time(); }
  bool reclaim_space() override { return store_->reclaim_space(); }
  void probe_device() override { store_->probe_device(); }
  std::uint64_t count_checkpoint_pages() const override { return store_->count_checkpoint_pages(); }
  void verify_checkpoint_page() override { store_->verify_checkpoint_page(); }
  std::uint64_t get_map_miss_count() const override { return store_->get_map_miss_count(); }
  std::uint64_t get_corrupt_page_count() const override { return store_->get_corrupt_page_count(); }
  void set_feature_level(FeatureLevel level) override { store_->set_feature_level(level); }
  bool has_failing_device() const override { return store_->has_failing_device(); }
  std::vector<store::LostRange> take_lost_ranges() override { return store_->take_lost_ranges(); }
  store::ScrubPosition get_scrub_position() const override { return store_->get_scrub_position(); }
  void set_scrub_position(const store::ScrubPosition& position) override {
    store_->set_scrub_position(position);
  }
  const std::vector<store::CorruptRange>& get_corrupt_ranges() const override {
    return store_->get_corrupt_ranges();
  }
  void set_corrupt_ranges(std::vector<store::CorruptRange> ranges) override {
    store_->set_corrupt_ranges(std::move(ranges));
  }
  std::size_t get_corrupt_range_count_max() const override {
    return store_->get_corrupt_range_count_max();
  }
  std::uint64_t get_generation() const override { return store_->get_generation(); }
  void set_generation(std::uint64_t generation) override { store_->set_generation(generation); }
  Revision get_reconciled_revision() const override { return store_->get_reconciled_revision(); }
  void set_reconciled_revision(Revision revision) override {
    store_->set_reconciled_revision(revision);
  }
  store::CommitIndex request_commit() override {
    return requested_index_ = store_->request_commit();
  }
  store::CommitIndex get_durable_index() const override { return store_->get_durable_index(); }
  bool has_outstanding_commit() const { return get_durable_index() < requested_index_; }

  std::vector<store::MemberStore*> list_members_from(MemberId first_id,
                                                     std::size_t count_max) override;
  store::MemberStore* find_member(MemberId member_id) override;
  store::MemberStore& create_member(const MemberRecord& record) override;
  void delete_member(MemberId member_id) override;
  void import_blocks(store::ImportOperation& operation) override;

 private:
  store::MemberStore& observe_member(store::MemberStore& member);

  Context& context_;
  HostId host_;
  std::unique_ptr<store::Store> store_;
  store::CommitIndex requested_index_{};
  std::map<MemberId, std::unique_ptr<store::MemberStore>> members_;
};

}  // namespace keel::simulation
