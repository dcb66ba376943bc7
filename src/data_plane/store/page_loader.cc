#include "data_plane/store/page_loader.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"

namespace keel::store {
namespace {

constexpr std::size_t kBatchPageCount = 256;
constexpr std::size_t kPrefetchedChainCount = 32;

struct Batch : Transfer {
  struct alignas(kBlockBytes) Page {
    std::array<std::byte, kBlockBytes> bytes;
  };

  std::vector<Page> pages;
};

// Reads in the order of the addresses, so that adjacent pages share a request.
void start_batch(Components& store, Batch& batch, std::span<const BlockPointer> pointers) {
  std::vector<std::pair<Address, std::size_t>> reads;
  for (std::size_t index = 0; index < std::min(pointers.size(), kBatchPageCount); ++index) {
    if (pointers[index].address != 0) reads.emplace_back(pointers[index].address, index);
  }
  std::ranges::sort(reads);
  batch.pages.resize(std::min(pointers.size(), kBatchPageCount));
  for (const auto& [address, index] : reads)
    store.io_queue.add(batch, IoKind::kMetadataRead, address, batch.pages[index].bytes);
  store.io_queue.flush();
}

void use_batch(const Batch& batch, std::span<const BlockPointer> pointers, std::size_t first_index,
               const PageConsumer& use_page) {
  for (std::size_t offset = 0; offset < batch.pages.size(); ++offset) {
    const BlockPointer& pointer = pointers[first_index + offset];
    if (pointer.address == 0) continue;
    const Bytes page = batch.pages[offset].bytes;
    if (const std::uint32_t checksum = compute_checksum(page); checksum != pointer.checksum) {
      throw make_damage("the page at address={} has checksum={:#x}, expected {:#x}",
                        pointer.address, checksum, pointer.checksum);
    }
    use_page(first_index + offset, page);
  }
}

}  // namespace

Task load_pages(Components& store, std::span<const BlockPointer> pointers, PageConsumer use_page) {
  for (const BlockPointer& pointer : pointers) {
    if (pointer.address != 0) store.allocator.claim(pointer.address);
  }
  // The device reads one batch while the other is used.
  std::array<Batch, 2> batches;
  std::exception_ptr failure;
  start_batch(store, batches[0], pointers);
  for (std::size_t index = 0; index < pointers.size() && !failure; index += kBatchPageCount) {
    const std::size_t parity = index / kBatchPageCount % 2;
    start_batch(store, batches[parity ^ 1],
                pointers.subspan(std::min(index + kBatchPageCount, pointers.size())));
    while (!batches[parity].is_done()) co_await store.runner.wait();
    if (store.failure_latch.get_failure() != nullptr) break;
    try {
      use_batch(batches[parity], pointers, index, use_page);
    } catch (const Failure&) {
      failure = std::current_exception();
    }
    co_await store.runner.charge(kBatchPageCount * kPageCost);
  }
  while (!std::ranges::all_of(batches, &Batch::is_done)) co_await store.runner.wait();
  if (failure) std::rethrow_exception(failure);
}

// Claiming each page also rejects a cycle.
Task load_chain(Components& store, Chain& chain, std::vector<std::byte>& bytes) {
  for (BlockPointer pointer = chain.head; pointer.address != 0;) {
    store.allocator.claim(pointer.address);
    chain.pages.push_back(pointer);
    const PageCache::Pin page = store.cache.load_checkpoint_page(pointer);
    while (!page.is_loaded()) co_await store.runner.wait();
    Decoder decoder(page.get_bytes());
    const auto header = decoder.read<ChainHeader>();
    append_bytes(bytes, decoder.read_bytes(header.payload_bytes));
    pointer = header.next;
  }
}

void prefetch_chains(Components& store, std::span<const BlockPointer> heads, std::size_t index) {
  if (index % kPrefetchedChainCount != 0) return;
  for (const BlockPointer& head :
       heads.subspan(index, std::min(kPrefetchedChainCount, heads.size() - index))) {
    if (head.address != 0) store.cache.load_checkpoint_page(head);
  }
}

Task load_journal(Components& store, Journal& journal, std::span<const BlockPointer> heads,
                  PageConsumer use_page) {
  std::vector<BlockPointer> pages;
  std::vector<std::uint32_t> run_indexes;  // Of each page.
  std::vector<std::byte> bytes;
  for (std::size_t index = 0; index < heads.size(); ++index) {
    prefetch_chains(store, heads, index);
    Journal::Run& run = journal.runs[index];
    run.index.head = heads[index];
    bytes.clear();
    co_await load_chain(store, run.index, bytes);
    for (Decoder decoder(bytes); !decoder.is_at_end();)
      run.pages.push_back(decoder.read<BlockPointer>());
    if (run.pages.empty() || std::ranges::count(run.pages, Address{0}, &BlockPointer::address) > 0)
      throw make_damage("run {} of a journal lacks a page", index);
    journal.page_count += run.pages.size() + run.index.pages.size();
    pages.insert(pages.end(), run.pages.begin(), run.pages.end());
    run_indexes.resize(pages.size(), index);
  }
  std::ranges::reverse(pages);
  const PageConsumer use_run_page = [&](std::size_t index, Bytes page) {
    use_page(run_indexes[pages.size() - 1 - index], page);
  };
  co_await load_pages(store, pages, use_run_page);
}

}  // namespace keel::store
