#include "backup/copy/upload.h"

#include <fmt/format.h>

#include <algorithm>

#include "backup/bucket/task_window.h"
#include "backup/copy/extent_scanner.h"
#include "common/logging/log.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

using Extent = ExtentScanner::Extent;

// Bounds the size of a pack that has only zeros.
constexpr std::size_t kPackRangeCountMax = 65'536;

std::uint64_t parse_hex(const std::string& text) { return std::stoull(text, nullptr, 16); }

Range make_range(std::uint64_t offset_bytes, std::uint64_t end_bytes) {
  return {offset_bytes, end_bytes - offset_bytes};
}

// The ranges of a pack that is not read yet.
struct PackPlan {
  PackRanges ranges;
  Range range;  // It covers them.
  std::uint64_t data_bytes = 0;
};

// Takes the next pack from `rest`, or nothing if `scanner` has no extent there.
std::optional<PackPlan> plan_pack(ExtentScanner& scanner, Range& rest, std::uint64_t pack_bytes) {
  PackPlan plan;
  while (plan.data_bytes < pack_bytes && plan.ranges.zero_ranges.size() < kPackRangeCountMax) {
    std::optional<Extent> extent = scanner.find_extent(rest);
    if (!extent) break;
    Range& range = extent->range;
    if (extent->is_data) {
      range.length_bytes = std::min(range.length_bytes, pack_bytes - plan.data_bytes);
      plan.data_bytes += range.length_bytes;
    }
    std::vector<Range>& ranges =
        extent->is_data ? plan.ranges.data_ranges : plan.ranges.zero_ranges;
    // A listing may end within an extent.
    if (!ranges.empty() && ranges.back().get_end() == range.offset_bytes) {
      ranges.back().length_bytes += range.length_bytes;
    } else {
      ranges.push_back(range);
    }
    plan.range = make_range((plan.range.length_bytes == 0 ? range : plan.range).offset_bytes,
                            range.get_end());
    rest = make_range(range.get_end(), rest.get_end());
  }
  if (plan.range.length_bytes == 0) return std::nullopt;
  return plan;
}

void add_pack(const PackReference& pack, const Range& range, Segment& segment) {
  segment.range = segment.packs.empty()
                      ? range
                      : make_range(std::min(range.offset_bytes, segment.range.offset_bytes),
                                   std::max(range.get_end(), segment.range.get_end()));
  segment.packs.push_back(pack);
}

class Uploader {
 public:
  Uploader(const Bucket& bucket, BlockVolume& volume, const UploadRequest& request,
           const api::BackupMember& member)
      : bucket_(bucket), volume_(volume), request_(request), member_(member) {}

  const Index& upload_packs() {
    if (!load_checkpoint()) start_checkpoint();
    const std::uint64_t start_offset_bytes = get_index().end_offset_bytes;
    const Range rest = make_range(start_offset_bytes, member_.size_bytes);
    if (has_base_snapshot(checkpoint_.base_snapshot_id)) {
      upload_changes(rest);
    } else {
      rewrite_range(rest);
    }
    uploads_.finish_tasks();
    return get_index();
  }

  std::uint64_t get_uploaded_bytes() const { return uploaded_bytes_; }

 private:
  Index& get_index() { return checkpoint_.finished_part; }

  bool has_base_snapshot(std::uint64_t snapshot_id) const {
    return std::ranges::count(request_.base_snapshots, snapshot_id, &Snapshot::id) > 0;
  }

  // Each attempt has its own, so that a paused one cannot replace a later one's.
  bool load_checkpoint() {
    for (const std::string& key : bucket_.list_keys(checkpoint_prefix_)) {
      Checkpoint checkpoint = decode_checkpoint(bucket_.read_object(key).get_payload());
      if (checkpoint.finished_part.end_offset_bytes > get_index().end_offset_bytes)
        checkpoint_ = std::move(checkpoint);
    }
    for (const PackReference& pack : get_index().list_packs())
      if (pack.backup_id == backup_id_) uploaded_bytes_ += pack.payload_bytes;
    return get_index().end_offset_bytes > 0;
  }

  // A deletion removes an index before it looks for checkpoints. So it sees this checkpoint, or
  // else the base's index is gone afterwards.
  void start_checkpoint() {
    const api::BackupMember* base = nullptr;
    for (const api::BackupMember& option : request_.bases) {
      if (option.lineage_id == member_.lineage_id && option.size_bytes <= member_.size_bytes &&
          has_base_snapshot(to_integer(option.snapshot_id)) &&
          (base == nullptr || option.snapshot_id > base->snapshot_id))
        base = &option;
    }
    try {
      if (base != nullptr)
        checkpoint_ = {{}, to_integer(base->snapshot_id), bucket_.read_index(*base)};
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kCorrupt) throw;
      logging::log_warning("the backup is full, because its base is unreadable",
                           {{"backup_id", request_.backup_id}, {"error", error.what()}});
    }
    write_checkpoint();
    if (base != nullptr && !bucket_.has_object(get_index_key(*base))) checkpoint_ = {};
  }

  void write_checkpoint() {
    Object object = encode_checkpoint(checkpoint_);
    const Duration interval =
        request_.policy.checkpoint_interval * (1 + (object.bytes.size() >> 20));
    bucket_.write_object(checkpoint_prefix_ + std::to_string(request_.attempt_number),
                         std::move(object));
    next_checkpoint_time_ = BootClock::now() + interval;
  }

  void upload_changes(const Range& rest) {
    ExtentScanner changes{volume_, rest, static_cast<std::uint32_t>(checkpoint_.base_snapshot_id)};
    const std::vector<Segment>& segments = checkpoint_.base.segments;
    std::uint64_t offset_bytes = 0;
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const Segment& segment = segments[index];
      std::uint64_t end_bytes =
          index + 1 < segments.size() ? segments[index + 1].range.offset_bytes : rest.get_end();
      // A full segment does not grow into the unallocated range behind it.
      const std::uint64_t gap_end_bytes = end_bytes;
      if (segment.allocated_bytes >= request_.policy.segment_bytes)
        end_bytes = segment.range.get_end();
      if (offset_bytes >= rest.offset_bytes) {
        update_segment(segment, make_range(offset_bytes, end_bytes), changes);
      } else if (end_bytes > rest.offset_bytes) {
        rewrite_range(make_range(rest.offset_bytes, end_bytes));
      }
      offset_bytes = gap_end_bytes;
      const Range gap =
          make_range(std::clamp(rest.offset_bytes, end_bytes, gap_end_bytes), gap_end_bytes);
      if (changes.find_extent(gap)) rewrite_range(gap);
    }
    if (segments.empty()) rewrite_range(rest);
    uploads_.submit_continuation([this] { advance_index(member_.size_bytes); });
  }

  // Adds the changes in `range` to the packs of `base`, or replaces those.
  void update_segment(const Segment& base, const Range& range, ExtentScanner& changes) {
    const UploadPolicy& policy = request_.policy;
    const auto segment = std::make_shared<Segment>(base);
    std::vector<PackPlan> plans;
    std::uint64_t stored_bytes = base.get_stored_bytes();
    bool has_zeros = false;
    for (Range rest = range; auto plan = plan_pack(changes, rest, policy.pack_bytes);) {
      stored_bytes += plan->data_bytes;
      has_zeros |= !plan->ranges.zero_ranges.empty();
      plans.push_back(std::move(*plan));
      if (base.packs.size() + plans.size() > policy.segment_pack_count_max)
        return rewrite_range(range);
    }
    // Without zeros, the segment's data has not shrunk since it was counted.
    if (!plans.empty() && (has_zeros || stored_bytes >= std::min(2 * base.allocated_bytes,
                                                                 policy.segment_bytes_max))) {
      segment->allocated_bytes = count_allocated_bytes(range);
      if (stored_bytes >= 2 * segment->allocated_bytes ||
          segment->allocated_bytes > policy.segment_bytes_max)
        return rewrite_range(range);
    }
    for (PackPlan& plan : plans) {
      const Range pack_range = plan.range;
      upload_pack(std::move(plan), [segment, pack_range](const PackReference& pack) {
        add_pack(pack, pack_range, *segment);
      });
    }
    uploads_.submit_continuation([this, segment, range] {
      get_index().segments.push_back(std::move(*segment));
      advance_index(range.get_end());
    });
  }

  std::uint64_t count_allocated_bytes(Range rest) {
    ExtentScanner scanner{volume_, rest};
    std::uint64_t allocated_bytes = 0;
    while (const std::optional<Extent> extent = scanner.find_extent(rest)) {
      allocated_bytes += extent->range.length_bytes;
      rest = make_range(extent->range.get_end(), rest.get_end());
    }
    return allocated_bytes;
  }

  // Uploads all data of `range` as new segments.
  void rewrite_range(const Range& range) {
    const UploadPolicy& policy = request_.policy;
    ExtentScanner scanner{volume_, range};
    std::uint64_t segment_bytes = 0;
    for (Range rest = range; auto plan = plan_pack(scanner, rest, policy.pack_bytes);) {
      const bool starts_segment = segment_bytes == 0;
      const auto record_pack = [this, starts_segment, range = plan->range,
                                data_bytes = plan->data_bytes](const PackReference& pack) {
        std::vector<Segment>& segments = get_index().segments;
        if (starts_segment) segments.emplace_back();
        add_pack(pack, range, segments.back());
        segments.back().allocated_bytes += data_bytes;
        advance_index(range.get_end());
      };
      segment_bytes += plan->data_bytes;
      if (segment_bytes >= policy.segment_bytes) segment_bytes = 0;
      upload_pack(std::move(*plan), record_pack);
    }
    uploads_.submit_continuation([this, range] { advance_index(range.get_end()); });
  }

  void upload_pack(PackPlan plan, std::function<void(const PackReference&)> record_pack) {
    uploads_.submit_task(
        [this, ranges = std::move(plan.ranges), record_pack = std::move(record_pack)] {
          Pack pack = allocate_pack(ranges);
          volume_.read_pack(pack);
          const PackReference reference{backup_id_, parse_hex(security::generate_random_hex(8)),
                                        pack.object.get_payload().size()};
          bucket_.write_object(keys_.get_pack_key(reference), std::move(pack.object));
          return [this, reference, record_pack] {
            request_.on_progress(uploaded_bytes_ += reference.payload_bytes);
            record_pack(reference);
          };
        });
  }

  void advance_index(std::uint64_t end_offset_bytes) {
    get_index().end_offset_bytes = end_offset_bytes;
    if (BootClock::now() >= next_checkpoint_time_) write_checkpoint();
  }

  const Bucket& bucket_;
  BlockVolume& volume_;
  const UploadRequest& request_;
  const api::BackupMember& member_;
  const VolumeKeys keys_{member_.lineage_id};
  const std::uint64_t backup_id_ = parse_hex(request_.backup_id);
  // A request_id that is used again gives the backup_id of a cancelled job, whose paused daemon may
  // have left a checkpoint of another snapshot.
  const std::string checkpoint_prefix_ = fmt::format("{}{}-{}-", keys_.checkpoint_prefix,
                                                     request_.backup_id, member_.snapshot_time_ms);
  Checkpoint checkpoint_;
  TimePoint next_checkpoint_time_;
  std::uint64_t uploaded_bytes_ = 0;
  TaskWindow uploads_{bucket_.transfer_count_max};
};

}  // namespace

void upload_volume(const Bucket& bucket, BlockVolume& volume, const UploadRequest& request,
                   api::BackupMember& member) {
  Uploader uploader{bucket, volume, request, member};
  const Index& index = uploader.upload_packs();
  api::BackupMember uploaded = member;
  uploaded.index_id = fmt::format("{}-{}", request.backup_id, request.attempt_number);
  uploaded.uploaded_bytes = uploader.get_uploaded_bytes();
  uploaded.stored_bytes = 0;
  for (const Segment& segment : index.segments) uploaded.stored_bytes += segment.get_stored_bytes();
  bucket.write_object(get_index_key(uploaded), encode_index(index));
  member = uploaded;
}

void delete_checkpoints(const Bucket& bucket, const std::string& backup_id, VolumeId lineage_id) {
  bucket.delete_objects(
      bucket.list_keys(VolumeKeys{lineage_id}.checkpoint_prefix + backup_id + "-"));
}

}  // namespace keel::backup
