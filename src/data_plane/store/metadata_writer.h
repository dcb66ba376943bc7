#pragma once

#include "data_plane/store/components.h"

// How a checkpoint writes and retires the pages outside the maps.

namespace keel::store {

// Queues `page` for `address`, or for a new one if that is zero, and sets `pointer`.
Task write_metadata_page(Components& store, Buffer page, BlockPointer& pointer,
                         Address address = 0);
void retire_metadata_page(Components& store, Address address);
// Replaces `chain` with `bytes`.
Task write_chain(Components& store, Bytes bytes, Chain& chain);

// Adds `page` to the open run.
Task append_journal_page(Components& store, Journal& journal, Buffer page);
// Retires the runs that are no longer needed, and closes the open run unless it has no pages.
Task close_journal_run(Components& store, Journal& journal);

}  // namespace keel::store
