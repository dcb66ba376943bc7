#include "data_plane/store/metadata_writer.h"

#include <algorithm>
#include <cstring>

namespace keel::store {
namespace {

Task retire_pages(Components& store, std::vector<BlockPointer>& pages) {
  for (; !pages.empty(); pages.pop_back()) {
    retire_metadata_page(store, pages.back().address);
    co_await store.runner.charge(kLookupCost);
  }
}

}  // namespace

Task write_metadata_page(Components& store, Buffer page, BlockPointer& pointer, Address address) {
  while (store.cache.is_write_queue_full()) co_await store.runner.wait();
  pointer = store.cache.write(address != 0 ? address : store.allocator.allocate(), std::move(page));
  co_await store.runner.charge(kPageCost);
}

void retire_metadata_page(Components& store, Address address) {
  store.allocator.retire(address);
  store.cache.evict(address);
}

// The last page comes first, because each page holds the next one's checksum.
Task write_chain(Components& store, Bytes bytes, Chain& chain) {
  co_await retire_pages(store, chain.pages);
  chain.head = {};
  for (std::size_t end = bytes.size(); end > 0;) {
    const std::size_t start = (end - 1) / kChainPayloadBytesMax * kChainPayloadBytesMax;
    const ChainHeader header{.next = chain.head, .payload_bytes = end - start};
    Buffer page = store.buffer_pool.allocate(1);
    std::byte* const output = page.get_bytes().data();
    std::memset(output, 0, kBlockBytes);
    std::memcpy(output, &header, sizeof(header));
    std::memcpy(output + sizeof(header), bytes.data() + start, header.payload_bytes);
    co_await write_metadata_page(store, std::move(page), chain.head);
    chain.pages.push_back(chain.head);
    end = start;
  }
}

// A long run gets consecutive addresses, so that recovery reads it in large requests.
Task append_journal_page(Components& store, Journal& journal, Buffer page) {
  std::vector<BlockPointer>& pages = journal.runs.back().pages;
  if (journal.spare_blocks.empty()) {
    const bool is_long = pages.size() >= kChunkBlockCount &&
                         store.allocator.count_writable_blocks() >= kChunkBlockCount;
    journal.spare_blocks.resize(is_long ? kChunkBlockCount : 1);
    store.allocator.allocate(journal.spare_blocks);
    std::ranges::reverse(journal.spare_blocks);
  }
  const Address address = journal.spare_blocks.back().address;
  journal.spare_blocks.pop_back();
  co_await write_metadata_page(store, std::move(page), pages.emplace_back(), address);
}

Task close_journal_run(Components& store, Journal& journal) {
  co_await retire_pages(store, journal.spare_blocks);
  while (!journal.is_empty() && journal.runs.front().reference_count == 0) {
    Journal::Run run = std::move(journal.runs.front());
    journal.runs.pop_front();
    ++journal.first_run_index;
    journal.page_count -= run.pages.size() + run.index.pages.size();
    co_await retire_pages(store, run.pages);
    co_await retire_pages(store, run.index.pages);
  }
  Journal::Run& run = journal.runs.back();
  if (journal.is_empty() && run.reference_count == 0) co_await retire_pages(store, run.pages);
  if (run.pages.empty()) co_return;
  co_await write_chain(store, std::as_bytes(std::span{run.pages}), run.index);
  journal.page_count += run.pages.size() + run.index.pages.size();
  journal.runs.emplace_back();
}

}  // namespace keel::store
