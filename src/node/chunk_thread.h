#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "data_plane/store/arena.h"

namespace keel::node {

// Faults in a few chunks ahead of one store's demand. The thread starts with the first demand,
// which only a large store has.
class ChunkThread final : public store::ChunkSource {
 public:
  explicit ChunkThread(std::vector<unsigned> cpus) : cpus_(std::move(cpus)) {}
  ~ChunkThread() override;

  std::byte* take_chunk() override;

 private:
  void prepare_chunks();

  const std::vector<unsigned> cpus_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::byte*> chunks_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace keel::node
