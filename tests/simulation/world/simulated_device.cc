#include "simulation/world/simulated_device.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/base/assert.h"

namespace keel::simulation {
namespace {

constexpr std::size_t kSectorBytes = 512;

template <typename Visitor>
void visit_blocks(const io::DeviceRequest& request, Visitor visit) {
  std::uint64_t block_index = request.offset_bytes / kBlockBytes;
  for (const MutableBytes segment : request.segments) {
    for (std::size_t offset = 0; offset < segment.size(); offset += kBlockBytes) {
      visit(block_index++, segment.subspan(offset, kBlockBytes));
    }
  }
}

void tear_block(DiskImage& image, std::uint64_t block_index, Bytes source, Random& random) {
  std::array<std::byte, kBlockBytes> block;
  image.read_block(block_index, block);
  const double garbage_probability = random.draw_from({0.0, 0.2});
  for (std::size_t offset = 0; offset < kBlockBytes; offset += kSectorBytes) {
    if (random.draw_chance(garbage_probability)) {
      random.fill_bytes(MutableBytes{block}.subspan(offset, kSectorBytes));
    } else if (random.draw_chance(0.6)) {
      std::memcpy(&block[offset], &source[offset], kSectorBytes);
    }
  }
  image.write_block(block_index, block);
}

// Independent sectors would almost never leave a write intact or absent, so the granularity of the
// outcome is drawn first: the request, each block, or each sector.
void tear_write(DiskImage& image, const io::DeviceRequest& request, Random& random) {
  const double intact_probability = random.draw_from({0.0, 0.5, 0.9, 1.0});
  const double torn_probability = random.draw_from({0.0, 0.5, 1.0});
  visit_blocks(request, [&](std::uint64_t block_index, Bytes source) {
    if (random.draw_chance(intact_probability)) {
      image.write_block(block_index, source);
    } else if (random.draw_chance(torn_probability)) {
      tear_block(image, block_index, source, random);
    }
  });
}

}  // namespace

SimulatedDevice::SimulatedDevice(DiskImage& image, std::uint64_t seed, const DeviceOptions& options)
    : image_(image), random_(seed), options_(options) {}

void SimulatedDevice::submit(io::DeviceRequest& request) {
  KEEL_ASSERT(request.offset_bytes % kBlockBytes == 0);
  KEEL_ASSERT(!request.segments.empty() && request.segments.size() <= io::kDeviceSegmentCountMax);
  std::uint64_t length_bytes = 0;
  for (const MutableBytes segment : request.segments) {
    KEEL_ASSERT(!segment.empty() && segment.size() % kBlockBytes == 0);
    KEEL_ASSERT(reinterpret_cast<std::uintptr_t>(segment.data()) % kBlockBytes == 0);
    length_bytes += segment.size();
  }
  KEEL_ASSERT(request.offset_bytes + length_bytes <= get_size_bytes());
  ++(request.is_write ? statistics_.write_count : statistics_.read_count);
  (request.is_write ? statistics_.written_block_count : statistics_.read_block_count) +=
      length_bytes / kBlockBytes;
  if (is_powered_) submitted_.push_back(&request);
}

void SimulatedDevice::request_size(std::uint64_t size_bytes) {
  requested_size_bytes_ = std::max(requested_size_bytes_, size_bytes);
}

bool SimulatedDevice::poll(TimePoint now) {
  bool has_worked = !submitted_.empty();
  for (io::DeviceRequest* request : submitted_) start_request(*request, now);
  submitted_.clear();
  while (!is_hung_ && !started_.empty() && started_.begin()->first <= now) {
    StartedRequest started = started_.extract(started_.begin()).mapped();
    if (!started.is_transferred) started.is_success = transfer_blocks(*started.request);
    started.request->on_completion(started.is_success);
    has_worked = true;
  }
  return poll_growth(now) || has_worked;
}

TimePoint SimulatedDevice::get_next_deadline() const {
  if (!submitted_.empty()) return kImmediately;
  const TimePoint completion_time = is_hung_ || started_.empty() ? kNever : started_.begin()->first;
  return is_growing() ? std::min(completion_time, growth_time_) : completion_time;
}

DiskImage SimulatedDevice::draw_crash_image(Random& random) const {
  DiskImage image = image_;
  for (const auto& [completion_time, started] : started_) {
    if (started.request->is_write) tear_write(image, *started.request, random);
  }
  for (const io::DeviceRequest* request : submitted_) {
    if (request->is_write) tear_write(image, *request, random);
  }
  return image;
}

void SimulatedDevice::lose_power() {
  image_ = draw_crash_image(random_);
  submitted_.clear();
  started_.clear();
  is_powered_ = false;
}

std::size_t SimulatedDevice::get_outstanding_write_count() const {
  return std::ranges::count_if(submitted_, [](const auto* request) { return request->is_write; }) +
         std::ranges::count_if(started_,
                               [](const auto& entry) { return entry.second.request->is_write; });
}

void SimulatedDevice::start_request(io::DeviceRequest& request, TimePoint now) {
  StartedRequest started{.request = &request};
  if (!request.is_write && random_.draw_chance(0.5)) {
    started.is_transferred = true;
    started.is_success = transfer_blocks(request);
  }
  Duration delay{};
  if (!request.is_write && image_.has_unreadable_blocks()) {
    visit_blocks(request, [&](std::uint64_t block_index, MutableBytes) {
      if (image_.is_unreadable(block_index)) delay = options_.bad_sector_latency;
    });
  }
  started_.emplace(now + delay + options_.latency.draw(random_), started);
}

bool SimulatedDevice::transfer_blocks(const io::DeviceRequest& request) {
  if (request.is_write) {
    if (random_.draw_chance(options_.write_error_probability)) {
      tear_write(image_, request, random_);
      return false;
    }
    visit_blocks(request, [&](std::uint64_t block_index, Bytes source) {
      image_.write_block(block_index, source);
    });
    return true;
  }
  bool is_success = !random_.draw_chance(options_.read_error_probability);
  visit_blocks(request, [&](std::uint64_t block_index, MutableBytes destination) {
    is_success = is_success && block_index < options_.readable_bytes / kBlockBytes &&
                 image_.read_block(block_index, destination);
    if (!is_success) random_.fill_bytes(destination);
  });
  return is_success;
}

bool SimulatedDevice::is_growing() const {
  return is_powered_ && !is_hung_ &&
         get_size_bytes() < std::min(requested_size_bytes_, get_size_limit_bytes());
}

bool SimulatedDevice::poll_growth(TimePoint now) {
  if (!is_growing() || growth_time_ > now) return false;
  if (growth_time_ == kImmediately) {
    growth_time_ = now + options_.latency.draw(random_);
  } else {
    const std::uint64_t size_bytes =
        std::min(requested_size_bytes_, get_size_bytes() + options_.growth_step_bytes);
    image_.grow(divide_rounding_up(size_bytes, kBlockBytes) * kBlockBytes);
    growth_time_ = kImmediately;
  }
  return true;
}

}  // namespace keel::simulation
