#include "data_plane/store/store.h"

#include "data_plane/store/checkpoint_verifier.h"
#include "data_plane/store/checkpointer.h"
#include "data_plane/store/codec.h"
#include "data_plane/store/components.h"
#include "data_plane/store/recovery.h"
#include "data_plane/store/superblock.h"

namespace keel::store {
namespace {

// The shard serves nothing during recovery.
constexpr unsigned kRecoveryPace = 3;
constexpr std::uint64_t kCorruptRangeCountMax = 4096;

class DeviceStore final : public Store {
 public:
  DeviceStore(io::Device& device, BufferPool& buffer_pool, const StoreOptions& options)
      : store_(device, buffer_pool, options),
        checkpointer_(store_),
        probe_buffer_(buffer_pool.allocate(1)),
        chunk_source_(options.chunk_source) {
    store_.runner.start(recover_or_format(store_, options));
  }

  StoreStatus get_status() const override {
    if (const Failure* failure = store_.failure_latch.get_failure()) return failure->status;
    return is_open_ ? StoreStatus::kReady : StoreStatus::kOpening;
  }
  std::string get_error() const override {
    const Failure* failure = store_.failure_latch.get_failure();
    return failure == nullptr ? "" : failure->what();
  }

  StoreId get_store_id() const override { return store_.superblock.store_id; }
  StoreUsage get_usage() const override { return store_.allocator.get_usage(); }
  bool reclaim_space() override { return checkpointer_.reclaim_space(); }
  bool is_waiting_for_growth() const override { return store_.allocator.is_waiting_for_growth(); }
  Duration get_write_delay() const override {
    return std::max(get_growth_delay(), checkpointer_.get_write_delay());
  }
  Duration get_growth_delay() const override { return store_.allocator.get_write_delay(); }
  DeviceLoad get_device_load() const override { return store_.io_queue.get_load(); }
  TimePoint get_oldest_request_time() const override {
    const TimePoint time = store_.io_queue.get_oldest_request_time();
    const bool is_stalled =
        store_.page_retry_start != kNever && checkpointer_.get_write_delay() > Duration{};
    return is_stalled ? std::min(time, store_.page_retry_start) : time;
  }
  void probe_device() override {
    if (!probe_.is_done()) return;
    store_.io_queue.add(probe_, IoKind::kDataRead, Address{0}, probe_buffer_.get_bytes());
    store_.io_queue.flush();
  }

  std::uint64_t count_checkpoint_pages() const override { return verifier_.count_pages(); }
  void verify_checkpoint_page() override { verifier_.verify_next_page(); }
  std::uint64_t get_map_miss_count() const override { return store_.reader.get_map_miss_count(); }
  std::uint64_t get_corrupt_page_count() const override {
    return store_.cache.get_corrupt_page_count() + verifier_.get_corrupt_page_count();
  }
  void set_feature_level(FeatureLevel level) override { store_.feature_level = level; }
  bool has_failing_device() const override { return store_.io_queue.has_failing_device(); }
  std::vector<LostRange> take_lost_ranges() override {
    return std::exchange(store_.member_context.lost_ranges, {});
  }
  ScrubPosition get_scrub_position() const override { return store_.scrub_position; }
  void set_scrub_position(const ScrubPosition& position) override {
    store_.scrub_position = position;
    store_.log_writer.add_record({.type = RecordType::kSetScrubPosition},
                                 get_object_bytes(position));
  }

  const std::vector<CorruptRange>& get_corrupt_ranges() const override {
    return store_.corrupt_ranges;
  }
  void set_corrupt_ranges(std::vector<CorruptRange> ranges) override {
    checkpointer_.set_corrupt_ranges(std::move(ranges));
  }
  // The list must fit the reserve for checkpoints, which grows with the device.
  std::size_t get_corrupt_range_count_max() const override {
    return std::min(store_.io_queue.get_block_count() / 64, kCorruptRangeCountMax);
  }

  std::uint64_t get_generation() const override { return store_.state.generation; }
  void set_generation(std::uint64_t generation) override {
    store_.state.generation = generation;
    store_.log_writer.add_record({.type = RecordType::kSetGeneration, .value = generation});
  }

  Revision get_reconciled_revision() const override { return store_.state.reconciled_revision; }
  void set_reconciled_revision(Revision revision) override {
    store_.state.reconciled_revision = revision;
    store_.log_writer.add_record(
        {.type = RecordType::kSetReconciledRevision, .value = to_integer(revision)});
  }

  std::vector<MemberStore*> list_members_from(MemberId first_id, std::size_t count_max) override {
    return store_.directory.list_members_from(first_id, count_max);
  }
  MemberStore* find_member(MemberId member_id) override {
    return store_.directory.find_member(member_id);
  }

  MemberStore& create_member(const MemberRecord& record) override {
    store_.log_writer.add_record({.type = RecordType::kCreateMember, .member_id = record.member_id},
                                 get_object_bytes(encode_member_record(record)));
    return store_.directory.create_member(record);
  }

  void delete_member(MemberId member_id) override {
    if (find_member(member_id) == nullptr) return;
    store_.log_writer.add_record({.type = RecordType::kDeleteMember, .member_id = member_id});
    store_.directory.delete_member(member_id);
  }

  void import_blocks(ImportOperation& operation) override {
    checkpointer_.import_blocks(operation);
  }

  CommitIndex request_commit() override {
    schedule_checkpoint();
    return store_.log_writer.request_commit();
  }
  CommitIndex get_durable_index() const override { return store_.log_writer.get_durable_index(); }

  bool poll(TimePoint now) override { return try_poll(now, /*includes_background=*/true); }
  bool poll_requests(TimePoint now) override {
    return try_poll(now, /*includes_background=*/false);
  }

  TimePoint get_next_deadline() const override {
    if (has_failed()) return kNever;
    if (store_.io_queue.needs_poll() || store_.reader.has_work() || has_log_work()) {
      return kImmediately;
    }
    if (is_writable() && store_.allocator.has_new_demand()) return kImmediately;
    return get_background_deadline();
  }
  TimePoint get_background_deadline() const override {
    if (store_.runner.is_runnable())
      return checkpointer_.get_resume_time() > store_.io_queue.get_time()
                 ? checkpointer_.get_resume_time()
                 : kImmediately;
    if (!store_.runner.is_idle()) return store_.runner.get_wake_time();
    if (store_.io_queue.has_outage_timed_out()) return kImmediately;
    if (store_.is_superblock_deferred) return store_.log_writer.has_work() ? kImmediately : kNever;
    return checkpointer_.get_deadline();
  }

 private:
  bool has_failed() const { return store_.failure_latch.get_failure() != nullptr; }

  bool is_writable() const { return is_open_ && !store_.is_superblock_deferred; }
  bool has_log_work() const {
    return store_.log_writer.has_work() && !store_.is_superblock_deferred;
  }

  Task write_deferred_superblock() {
    co_await write_superblock(store_);
    store_.is_superblock_deferred = false;
  }

  void schedule_checkpoint() {
    if (std::exchange(store_.member_context.changes.has_member_change, false)) {
      checkpointer_.schedule();
    }
  }

  bool try_poll(TimePoint now, bool includes_background) {
    if (has_failed()) return false;
    store_.io_queue.set_time(now);
    try {
      const bool has_worked = poll_components(now, includes_background);
      store_.io_queue.stamp_requests(now);
      return has_worked;
    } catch (const Failure& failure) {
      store_.failure_latch.report(failure);
      return true;
    }
  }

  bool poll_components(TimePoint now, bool includes_background) {
    const bool is_resized = store_.io_queue.update_size();
    if (is_resized) store_.allocator.update_usable_counts();
    const bool has_completion = store_.io_queue.take_completion_flag();
    if (has_completion) store_.reader.check_waiting_jobs();

    bool has_worked = is_resized || has_completion;
    if (store_.reader.has_work()) {
      store_.reader.poll();
      has_worked = true;
    }
    if (has_log_work()) {
      store_.log_writer.poll();
      has_worked = true;
    }
    // Whatever a background task waits for is one of the events above.
    if (has_worked) store_.runner.wake();
    if (has_failed()) return true;

    if (is_open_) checkpointer_.start_timers(now);
    if (is_open_) checkpointer_.update_pacer(now);
    if (includes_background) has_worked |= poll_background(now);
    if (is_writable() && (is_resized || store_.allocator.has_new_demand())) {
      store_.allocator.grow_device();
    }
    return has_worked;
  }

  bool poll_background(TimePoint now) {
    if (store_.runner.is_idle() && store_.io_queue.has_outage_timed_out()) {
      store_.runner.start(rewrite_superblocks(store_));
    } else if (is_writable()) {
      checkpointer_.poll(now);
    } else if (store_.runner.is_idle() && store_.log_writer.has_work()) {
      store_.runner.start(write_deferred_superblock());
    }
    if (store_.runner.get_wake_time() <= now) store_.runner.wake();
    if (!store_.runner.is_runnable() || checkpointer_.get_resume_time() > now) return false;
    store_.pace = is_open_ ? checkpointer_.get_pace() : kRecoveryPace;
    store_.runner.run_slice(store_.pace);
    store_.cache.submit_writes(store_.pace);
    if (!is_open_ && store_.runner.is_idle()) {
      is_open_ = true;
      store_.arena.use_chunk_source(chunk_source_);
      store_.resize_cache();
      if (checkpointer_.has_deferred_work()) checkpointer_.schedule();
      schedule_checkpoint();
    }
    return true;
  }

  Components store_;
  Checkpointer checkpointer_;
  CheckpointVerifier verifier_{store_, checkpointer_};
  Buffer probe_buffer_;
  ChunkSource* const chunk_source_;
  Transfer probe_;
  bool is_open_ = false;
};

}  // namespace

std::unique_ptr<Store> open_store(io::Device& device, BufferPool& buffer_pool,
                                  const StoreOptions& options) {
  return std::make_unique<DeviceStore>(device, buffer_pool, options);
}

}  // namespace keel::store
