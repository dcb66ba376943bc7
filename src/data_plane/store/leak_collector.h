#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "data_plane/store/components.h"

namespace keel::store {

// Frees the blocks below the corrupt map pages that checkpoints have discarded.
//
// A *search* copies the reference counts, and subtracts the references of all trees as they were at
// that moment. What remains is leaked, and stays so whatever later checkpoints do. Map pages are
// immutable, so the search can span many checkpoints if none reuses a page that it has yet to read.
class LeakCollector {
 public:
  explicit LeakCollector(Components& store);
  ~LeakCollector();

  // Whether the next checkpoint should start at once.
  bool has_work() const;
  // Each checkpoint calls it first, once its trees are final. It may start or abandon a search.
  Task update_search();
  bool is_searching() const { return search_ != nullptr; }
  // Reads a few pages, or frees some blocks. Requires is_searching().
  Task advance_search();
  // Returns whether a search may still read the map page at `address`, which no tree references any
  // more. This object then retires it later.
  bool retain_page(Address address);

 private:
  struct Search;

  Task start_search();
  Task read_pages();
  Task free_leaked_blocks();
  Task end_search(bool is_complete);

  Components& store_;
  std::unique_ptr<Search> search_;
  std::deque<Address> retained_pages_;
  // After a failed search: the next one waits for this time, or for another discarded page.
  TimePoint retry_time_;
  Duration retry_interval_{};
};

}  // namespace keel::store
