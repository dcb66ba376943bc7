#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "data_plane/store/layer.h"
#include "data_plane/store/log_writer.h"
#include "data_plane/store/tree_cursor.h"

namespace keel::store {

// A layer as its member sees it. It is valid until the next mutation or poll.
struct MapView {
  const Layer& layer;
  Sequence dropped_through;  // Versions up to it read as never written.
  VolumeId volume_id;
};

// Carries out read and list operations. At submission, each copies what it needs of the deltas and
// the tree's root, so it does not depend on its member afterwards.
class Reader {
 public:
  Reader(IoQueue& io_queue, BufferPool& buffer_pool, PageCache& cache, const LogWriter& log_writer)
      : io_queue_(io_queue), buffer_pool_(buffer_pool), cache_(cache), log_writer_(log_writer) {}

  void read(const MapView& map, ReadOperation& operation);
  void read_write(const StoredWrite& write, ReadOperation& operation);
  void list(const MapView& map, ListOperation& operation);

  // Resumes the operations whose page has loaded.
  void check_waiting_jobs();
  bool has_work() const { return !runnable_jobs_.empty(); }
  void poll();
  std::uint64_t get_map_miss_count() const { return map_miss_count_; }

  // An operation may point to blocks that a checkpoint has retired since. They are free once the
  // operations from before start_epoch() have completed.
  void start_epoch() { epoch_ ^= 1; }
  bool is_previous_epoch_active() const { return job_counts_[epoch_ ^ 1] > 0; }

 private:
  // The number of runs that a list operation takes from the deltas.
  static constexpr std::size_t kDeltaRunCountMax = 128;

  struct Job : Transfer, ListNode<> {
    Job(Reader& owner, TreeCursor tree_cursor);
    // Continues the operation, and may destroy the job. Returns the estimated CPU time.
    virtual Duration resume() = 0;
    void on_done() override { reader.runnable_jobs_.push_back(*this); }

    Reader& reader;
    TreeCursor cursor;
    unsigned epoch;
    std::uint32_t device_read_count = 0;
  };

  struct ReadJob : Job {
    ReadJob(Reader& owner, TreeCursor tree_cursor, ReadOperation& read_operation)
        : Job(owner, std::move(tree_cursor)), operation(read_operation) {}
    Duration resume() override { return reader.resume_read(*this); }

    ReadOperation& operation;
    Sequence dropped_through{};
    // From the deltas; those below resolved_count also reflect the tree.
    boost::container::static_vector<Version, kChunkBlockCount> versions;
    std::uint32_t resolved_count = 0;
  };

  struct ListJob : Job {
    ListJob(Reader& owner, TreeCursor tree_cursor, ListOperation& list_operation)
        : Job(owner, std::move(tree_cursor)), operation(list_operation) {}
    Duration resume() override { return reader.resume_list(*this); }

    ListOperation& operation;
    Sequence after_sequence{};
    Key key = 0;
    boost::container::static_vector<Run, kDeltaRunCountMax> delta_runs;  // Without gaps.
    std::size_t delta_run_index = 0;
    Duration cost{};
  };

  void wait_for_page(Job& job);
  void resolve_blocks(ReadJob& job);
  void submit_reads(ReadJob& job);
  Duration resume_read(ReadJob& job);
  Duration resume_list(ListJob& job);

  template <typename JobType>
  void complete(ObjectPool<JobType>& pool, JobType& job) {
    Operation& operation = job.operation;
    operation.device_read_count = job.device_read_count + job.cursor.get_read_ahead_count();
    operation.has_temporary_error = job.has_temporary_error() || job.cursor.has_temporary_error();
    --job_counts_[job.epoch];
    pool.destroy(job);
    operation.on_completion();
  }

  IoQueue& io_queue_;
  BufferPool& buffer_pool_;
  PageCache& cache_;
  const LogWriter& log_writer_;
  ObjectPool<ReadJob> read_pool_;
  ObjectPool<ListJob> list_pool_;
  IntrusiveList<Job> waiting_jobs_;  // For a page.
  IntrusiveList<Job> runnable_jobs_;
  std::array<std::size_t, 2> job_counts_{};  // By epoch.
  unsigned epoch_ = 0;
  std::uint64_t map_miss_count_ = 0;
};

}  // namespace keel::store
