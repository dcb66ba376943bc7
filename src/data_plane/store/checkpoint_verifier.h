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
  // Pages that a checkpoint writes together: the superblocks, a chain, or a bitmap or share page.
  struct Structure {
    std::span<const BlockPointer> pages;
    bool* is_dirty = nullptr;  // Null if every checkpoint writes them.
  };

  std::size_t count_structures() const;
  Structure get_structure(std::size_t index) const;
  void on_done() override;

  Components& store_;
  Checkpointer& checkpointer_;
  Buffer buffer_;
  std::size_t structure_index_ = 0;
  std::size_t next_page_index_ = 0;
  BlockPointer page_;  // The one that is being read.
  std::uint64_t corrupt_page_count_ = 0;
};

}  // namespace keel::store
