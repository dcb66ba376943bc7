#include "store_runner.h"

#include <fmt/core.h>
#include <malloc.h>

#include <cmath>
#include <cstring>
#include <deque>
#include <numeric>

namespace keel::bench {
namespace {

std::vector<AgedMember> list_members(std::uint64_t member_count, std::uint64_t leaf_count) {
  std::vector<AgedMember> members;
  for (std::uint64_t id = 1; id <= member_count; ++id)
    members.push_back({{.member_id = MemberId{id}, .volume_id = VolumeId{id}}, leaf_count});
  return members;
}

std::uint64_t get_heap_bytes() {
  const auto statistics = mallinfo2();
  return statistics.uordblks + statistics.hblkhd;
}

}  // namespace

struct StoreRunner::Read : store::ReadOperation {
  void on_completion() override {
    if (blocks[0].state != BlockState::kData) {
      throw std::runtime_error(fmt::format("block={} has state={}, expected data", block_indexes[0],
                                           to_integer(blocks[0].state)));
    }
    data = {};
    free_reads->push_back(this);
  }
  std::vector<Read*>* free_reads = nullptr;
  TimePoint submission_time;
};

StoreRunner::StoreRunner(std::uint64_t member_count, std::uint64_t member_leaf_count,
                         std::uint64_t device_block_count, const store::StoreOptions& options,
                         const media::DeviceProfile& profile)
    : member_count_(member_count),
      member_block_count_(member_leaf_count * store::kLeafEntryCount),
      sequences_(member_count, member_block_count_ / kChunkBlockCount + 1),
      options_(options),
      profile_(profile),
      image_(list_members(member_count, member_leaf_count), device_block_count) {
  open();
}

std::uint64_t StoreRunner::crash() {
  const std::uint64_t heap_bytes = get_heap_bytes();
  device_.reset();
  store_.reset();
  buffer_pool_.reset();
  return heap_bytes - get_heap_bytes();
}

void StoreRunner::open() {
  step_time_ = std::chrono::steady_clock::now();
  buffer_pool_ = std::make_unique<BufferPool>();
  device_ = media::apply_profile(std::make_unique<MetadataDevice>(image_), profile_);
  store_ = store::open_store(*device_, *buffer_pool_, options_);
  while (store_->get_status() != store::StoreStatus::kReady) run_step();
}

void StoreRunner::run_step(TimePoint wake_time) {
  const auto step_time = std::chrono::steady_clock::now();
  const Duration cpu_time =
      step_time - std::exchange(step_time_, step_time) - std::exchange(image_.cpu_time, {});
  cpu_time_ += cpu_time;
  const TimePoint deadline =
      std::min({device_->get_next_deadline(), store_->get_next_deadline(), wake_time});
  if (deadline == kNever) throw std::runtime_error("the store has stopped: " + store_->get_error());
  if (deadline > now_ + 100ms) timer_time_ += deadline - now_;
  now_ = std::max(now_ + std::min(cpu_time, step_time_max_), deadline);
  device_->poll(now_);
  if (store_->get_next_deadline() <= now_) store_->poll(now_);
}

void StoreRunner::run_until_idle() {
  store_->request_commit();
  while (std::min(device_->get_next_deadline(), store_->get_next_deadline()) != kNever) run_step();
}

Measurement StoreRunner::measure(const std::function<std::uint64_t()>& action) {
  image_.counters = {};
  image_.cpu_time = cpu_time_ = timer_time_ = {};
  step_time_ = std::chrono::steady_clock::now();
  const TimePoint start_time = now_;
  const std::uint64_t request_count = action();
  return {image_.counters, request_count, now_ - start_time - timer_time_, cpu_time_, timer_time_};
}

// Returns an index into the concatenation of all members.
std::uint64_t StoreRunner::draw_block(const Load& load) {
  const std::uint64_t block_count = member_count_ * member_block_count_;
  if (load.pattern == Pattern::kUniform) return generator_() % block_count;
  if (load.pattern == Pattern::kSequential)
    return std::exchange(next_block_, (next_block_ + load.block_count) % block_count);
  // Inverts the continuous approximation of Zipf's law with the exponent 0.99, in each member.
  std::uniform_real_distribution<double> distribution(
      std::pow(0.5, 0.01), std::pow(static_cast<double>(member_block_count_) + 0.5, 0.01));
  const auto rank = static_cast<std::uint64_t>(std::pow(distribution(generator_), 100) - 0.5);
  return generator_() % member_count_ * member_block_count_ +
         rank * 2654435761 % member_block_count_;
}

void StoreRunner::submit_read(Read& read, const Load& load) {
  const std::uint64_t block = draw_block(load);
  read.layer = kLiveLayer;
  read.block_count = load.block_count;
  std::iota(read.block_indexes.begin(), read.block_indexes.end(), block % member_block_count_);
  get_member(block / member_block_count_).read(read);
}

void StoreRunner::submit_write(std::uint64_t member_index, std::uint64_t block,
                               std::uint32_t block_count) {
  const Sequence sequence = take_sequence(member_index);
  Write write{.extent = {sequence, block, block_count}, .is_verified = true};
  write.data = buffer_pool_->allocate(block_count);
  for (std::uint32_t index = 0; index < block_count; ++index) {
    std::memcpy(write.data.get_block(index).data(), &kDataMagic, sizeof(kDataMagic));
    write.checksums[index] = data_checksum_;
  }
  store::MemberStore& member = get_member(member_index);
  if (!member.append(std::move(write)))
    throw std::runtime_error("the store refused a write; lower --fullness");
  member.settle(sequence);
}

Measurement StoreRunner::run_load(const Load& load) {
  std::deque<Read> reads(load.is_write ? 0 : load.depth);
  std::vector<Read*> free_reads;
  for (Read& read : reads) {
    read.free_reads = &free_reads;
    free_reads.push_back(&read);
  }
  std::deque<store::CommitIndex> commits;
  const auto can_write = [&] {
    return load.is_write && commits.size() < load.depth / load.batch_size;
  };
  const auto run_until = [&](TimePoint wake_time) {
    run_step(wake_time);
    while (!commits.empty() && commits.front() <= store_->get_durable_index()) commits.pop_front();
  };

  return measure([&] {
    std::uint64_t request_count = 0;
    std::uint64_t checkpoint_count = 0;
    TimePoint write_time = now_;
    while (request_count < load.request_count ||
           (load.ends_with_checkpoint && image_.checkpoint_count == checkpoint_count)) {
      checkpoint_count = image_.checkpoint_count;
      for (; !free_reads.empty(); free_reads.pop_back(), ++request_count)
        submit_read(*free_reads.back(), load);
      if (can_write() && write_time <= now_) {
        for (std::uint32_t index = 0; index < load.batch_size; ++index, ++request_count) {
          const std::uint64_t block = draw_block(load);
          submit_write(block / member_block_count_, block % member_block_count_, load.block_count);
        }
        commits.push_back(store_->request_commit());
        write_time = now_ + load.batch_size * load.block_count * store_->get_write_delay();
      }
      run_until(can_write() ? write_time : kNever);
    }
    while (!commits.empty() || free_reads.size() < reads.size()) run_until(kNever);
    return request_count;
  });
}

std::vector<Duration> StoreRunner::run_mixed_load(const MixedLoad& load) {
  const std::uint64_t witness_count = member_count_ / 3 + 1;
  while (load.witness_share > 0 && sequences_.size() < member_count_ + witness_count) {
    sequences_.push_back(0);
    store_->create_member({.member_id = MemberId{sequences_.size()},
                           .volume_id = VolumeId{sequences_.size()},
                           .role = MemberRole::kWitness});
  }
  std::deque<Read> reads;
  std::vector<Read*> free_reads;
  std::vector<Read*> completed_reads;
  std::vector<Duration> latencies;
  const double rate = load.read_rate + load.write_rate;
  std::exponential_distribution<double> draw_interval_ns(rate / 1e9);
  const TimePoint end_time = now_ + load.duration;
  // A longer step is a preemption, or the fault of a huge page, which a node has in another thread.
  step_time_max_ = 200us;
  for (TimePoint arrival_time = now_;
       arrival_time < end_time || free_reads.size() < reads.size();) {
    if (arrival_time < end_time && arrival_time <= now_) {
      if (std::bernoulli_distribution(load.read_rate / rate)(generator_)) {
        if (free_reads.empty()) free_reads.push_back(&reads.emplace_back());
        Read& read = *free_reads.back();
        free_reads.pop_back();
        read.free_reads = &completed_reads;
        read.submission_time = arrival_time;
        submit_read(read, {});
      } else {
        const std::uint64_t index = std::bernoulli_distribution(load.witness_share)(generator_)
                                        ? member_count_ + generator_() % witness_count
                                        : generator_() % member_count_;
        submit_write(index, generator_() % member_block_count_, 1);
        store_->request_commit();
      }
      arrival_time += Duration{std::llround(draw_interval_ns(generator_))};
    }
    run_step(arrival_time < end_time ? arrival_time : kNever);
    for (; !completed_reads.empty(); completed_reads.pop_back()) {
      latencies.push_back(now_ - completed_reads.back()->submission_time);
      free_reads.push_back(completed_reads.back());
    }
  }
  step_time_max_ = Duration::max();
  return latencies;
}

}  // namespace keel::bench
