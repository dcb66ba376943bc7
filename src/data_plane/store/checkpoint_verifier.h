#pragma once

#include "data_plane/store/checkpointer.h"

namespace keel::store {

// Reads the pages that the next recovery will need, one at a time. Their contents are in memory, so
// a checkpoint can replace a corrupt one for as long as the store stays open.
class CheckpointVerifier final : private Transfer {
 public:
  CheckpointVerifier(Components& store, Checkpointer& checkpointer)
      : store_(store), checkpointer_(checkpointer), buffer_(store.buffer_pool.allocate(1)) {}

  std::uint64_t count_pages() const;
  void verify_next_page();
  std::uint64_t get_corrupt_page_count() const { return corrupt_page_count_; }

 private:
  enum Section : std::uint8_t {
    kSuperblocks,
    kRoot,
    kBuckets,
    kPlanes,
    kPlaneRuns,
    kBacklogRuns,
    kSectionCount
  };

  // Pages that a checkpoint writes together: the superblocks, a chain, a plane's page or a run.
  struct Structure {
    std::span<const BlockPointer> pages;
    bool* is_dirty = nullptr;  // Null if every checkpoint writes them.
  };

  Journal& get_journal() const;
  // The indexes of the structures in the current section.
  std::uint64_t get_first_index() const;
  std::uint64_t get_end_index() const;
  Structure get_structure() const;
  void select_next_structure();
  void on_done() override;

  Components& store_;
  Checkpointer& checkpointer_;
  Buffer buffer_;
  Section section_ = kSuperblocks;
  // It descends, because a journal may grow faster than it is verified.
  std::uint64_t structure_index_ = 0;
  std::size_t next_page_index_ = 0;
  BlockPointer page_;  // The one that is being read.
  std::uint64_t corrupt_page_count_ = 0;
};

}  // namespace keel::store
