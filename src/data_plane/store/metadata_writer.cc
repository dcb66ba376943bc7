#include "data_plane/store/metadata_writer.h"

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

Task write_metadata_page(Components& store, Buffer page, BlockPointer& pointer) {
  while (store.cache.is_write_queue_full()) co_await store.runner.wait();
  pointer = store.cache.write(store.allocator.allocate(), std::move(page));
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

Task append_journal_page(Components& store, Journal& journal, Buffer page) {
  co_await write_metadata_page(store, std::move(page), journal.runs.back().pages.emplace_back());
}

Task close_journal_run(Components& store, Journal& journal) {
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
