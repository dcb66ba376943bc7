#pragma once

#include <deque>
#include <vector>

#include "data_plane/store/format.h"

namespace keel::store {

// Where a chain is stored.
struct Chain {
  BlockPointer head;
  std::vector<BlockPointer> pages;
};

// Counts the runs of a journal since the store was opened.
using RunIndex = std::uint64_t;

// Where the changes are stored that checkpoints have not yet applied to their pages. A *run* has
// those of one checkpoint. It is needed while it or an older run is referenced.
struct Journal {
  // References may keep only these low bits of a RunIndex.
  static constexpr unsigned kRunIndexBits = 28;

  struct Run {
    std::vector<BlockPointer> pages;
    Chain index;  // It lists `pages`.
    std::uint64_t reference_count = 0;
  };

  bool is_empty() const { return runs.size() == 1; }
  RunIndex get_open_run_index() const { return first_run_index + runs.size() - 1; }
  Run& get_run(RunIndex index) {
    return runs[(index - first_run_index) % (RunIndex{1} << kRunIndexBits)];
  }

  // The last one is *open*: the running or the next checkpoint writes it.
  std::deque<Run> runs{1};
  // Allocated for the next pages of the open run, in descending order.
  std::vector<BlockPointer> spare_blocks;
  RunIndex first_run_index = 0;
  std::uint64_t page_count = 0;   // Of the other runs, with their indexes.
  bool has_corrupt_page = false;  // The next checkpoint must make all runs unnecessary.
};

// What a checkpoint does about the work that earlier ones have left in the journals.
enum class CheckpointMode : std::uint8_t {
  kProportional,  // It does as much as its own updates pay for.
  kIdle,          // It also does a fixed amount.
  kComplete,      // It does all of it, and leaves none.
};

}  // namespace keel::store
