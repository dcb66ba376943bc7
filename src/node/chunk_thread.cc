#include "node/chunk_thread.h"

#include <cstring>

#include "common/reactor/thread.h"

namespace keel::node {
namespace {

constexpr std::size_t kReadyChunkCount = 3;

}  // namespace

ChunkThread::~ChunkThread() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  if (thread_.joinable()) thread_.join();
  for (std::byte* const chunk : chunks_) free_chunk(chunk);
}

std::byte* ChunkThread::take_chunk() {
  if (!thread_.joinable())
    thread_ = reactor::start_thread_on_cpus("keel-chunks", cpus_, [this] { prepare_chunks(); });
  // The other thread may have been preempted while it holds the lock.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || chunks_.empty()) return nullptr;
  std::byte* const chunk = chunks_.back();
  chunks_.pop_back();
  condition_.notify_one();
  return chunk;
}

void ChunkThread::prepare_chunks() {
  for (bool is_stopping = false; !is_stopping;) {
    std::byte* const chunk = allocate_chunk();
    std::memset(chunk, 0, kChunkSizeBytes);
    std::unique_lock lock(mutex_);
    chunks_.push_back(chunk);
    condition_.wait(lock, [this] { return is_stopping_ || chunks_.size() < kReadyChunkCount; });
    is_stopping = is_stopping_;
  }
}

}  // namespace keel::node
