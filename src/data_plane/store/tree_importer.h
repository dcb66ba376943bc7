#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "data_plane/store/store.h"
#include "data_plane/store/tree_merger.h"

namespace keel::store {

// Does a checkpoint's work for each ImportOperation: gives the live tree of one member references
// to blocks and subtrees of other members. It logs nothing, because only checkpoints change share
// counts, and a crash before the checkpoint's end merely undoes the import.
class TreeImporter {
 public:
  TreeImporter(Components& store, TreeMerger& merger) : store_(store), merger_(merger) {}

  // Adds `operation` to the next checkpoint that can give its layers complete trees quickly.
  void enqueue(ImportOperation& operation);
  bool has_queued_operation() const { return !queued_operations_.empty(); }
  // Must directly precede the start of each checkpoint.
  void select_operations();
  // Must directly follow TreeMerger::merge_member for `member`.
  Task import_into(Member& member);
  // Call it once the checkpoint is durable.
  void complete_operations();

 private:
  // The part of an ImportSource's tree that covers the keys of one subtree of the target. Only the
  // source's root can have a lower level than that subtree.
  struct Source {
    const ImportSource* bounds = nullptr;
    Subtree subtree;
    bool may_have_lost_blocks = false;
    PageCache::Pin page{};
  };
  // One more, for the target's own page.
  using Sources = boost::container::static_vector<Source, ImportOperation::kSourceCountMax + 1>;

  Task import_layer(Layer& layer);
  // Removes the sources that can add nothing to `target`, and shares the whole subtree of one if
  // `target` is empty and that subtree has no lost block. Returns whether any remain.
  bool prune(Subtree& target, Sources& sources);
  Task import_page(Subtree& target, Sources& sources, Key first_key);
  Task import_children(InteriorPage& page, unsigned child_level, const Sources& sources,
                       Key first_key);
  void import_leaf(LeafPage& page, const Source& source);
  // Returns false unless one of `sources` has a page with the same bytes as `page`.
  bool share_equal_page(Subtree& target, const Buffer& page, const Sources& sources);
  bool must_pause() const;

  Components& store_;
  TreeMerger& merger_;
  std::vector<ImportOperation*> queued_operations_;
  std::vector<ImportOperation*> running_operations_;
  // Of the operation that is being carried out.
  ImportOperation* operation_ = nullptr;
  std::uint64_t initial_log_use_ = 0;
  std::size_t page_count_ = 0;
};

}  // namespace keel::store
