#pragma once

#include <functional>

#include "data_plane/store/components.h"

// How recovery reads the pages outside the maps. Each function claims their addresses, and throws a
// Failure if one is corrupt.

namespace keel::store {

using PageConsumer = std::function<void(std::size_t index, Bytes page)>;

// Passes each page of `pointers` that has an address to `use_page`, in order.
Task load_pages(Components& store, std::span<const BlockPointer> pointers, PageConsumer use_page);

// Appends the chain at chain.head to `bytes`, and sets chain.pages.
Task load_chain(Components& store, Chain& chain, std::vector<std::byte>& bytes);
// Starts to read the first pages of some of the chains from heads[index] on.
void prefetch_chains(Components& store, std::span<const BlockPointer> heads, std::size_t index);

// `journal` must have a run for each of `heads`. Loads their indexes, and passes their pages to
// `use_page`, the newest first, each with its RunIndex.
Task load_journal(Components& store, Journal& journal, std::span<const BlockPointer> heads,
                  PageConsumer use_page);

}  // namespace keel::store
