#include "simulation/history/history_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace keel::simulation {
namespace {

std::string describe_request(RequestOrder order) {
  return fmt::format("request {} of epoch {}", order.request_number, to_integer(order.lease_epoch));
}

}  // namespace

std::vector<HistoryChecker::Version>::iterator HistoryChecker::Register::find_first_from(
    RequestOrder order) {
  return std::ranges::lower_bound(versions, order, {}, &Version::order);
}

HistoryChecker::HistoryChecker(std::uint32_t register_count, ViolationHandler on_violation,
                               Clock clock)
    : registers_(register_count),
      on_violation_(std::move(on_violation)),
      clock_(std::move(clock)) {}

void HistoryChecker::record_takeover(LeaseEpoch lease_epoch) {
  serving_epoch_ = std::max(serving_epoch_, lease_epoch);
}

HistoryChecker::Operation HistoryChecker::start_write(LeaseEpoch lease_epoch, RegisterRange range,
                                                      bool is_trim) {
  Operation write = start_read(lease_epoch, range);
  write.is_trim = is_trim;
  Version version{write.order, is_trim ? ContentId::kZeros : get_content_id(write)};
  // A former holder's writes depend on none of its successors', so they count as earlier.
  version.submission_time = ++*clock_;
  first_write_times_.emplace(lease_epoch, get_time());
  for (const auto& [epoch, time] : first_write_times_) {
    if (epoch > lease_epoch) version.submission_time = std::min(version.submission_time, time);
  }
  if (lease_epoch < serving_epoch_) version.exclusion_reason = "it was submitted after a takeover";
  for (std::uint32_t index = range.first; index < range.end; ++index) {
    registers_[index].versions.insert(registers_[index].find_first_from(write.order), version);
  }
  return write;
}

void HistoryChecker::acknowledge_write(const Operation& write) {
  ++*clock_;
  for (std::uint32_t index = write.range.first; index < write.range.end; ++index) {
    // A trim of part of an unallocated block changes nothing, and is carried out as a read. So a
    // fenced holder may complete it, under the conditions of a read.
    const bool may_be_read =
        write.is_trim && !write.range.contains(RegisterLayout::get_block_registers(index));
    if (may_be_read &&
        registers_[index].find_first_from(write.order)->exclusion_reason != nullptr) {
      check_read_result(write, index, ContentId::kZeros);
    } else {
      record_effect(index, write.order);
    }
  }
}

void HistoryChecker::reject_write(const Operation& write) {
  for (std::uint32_t index = write.range.first; index < write.range.end; ++index) {
    registers_[index].find_first_from(write.order)->exclusion_reason = "it was refused";
  }
}

HistoryChecker::Operation HistoryChecker::start_read(LeaseEpoch lease_epoch, RegisterRange range) {
  Operation read{.order = {lease_epoch, ++request_count_}, .range = range};
  for (std::uint32_t index = range.first; index < range.end; ++index) {
    read.lower_bounds.push_back(registers_[index].latest_effective_order);
  }
  return read;
}

void HistoryChecker::check_read_result(const Operation& read, std::uint32_t register_index,
                                       ContentId content_id) {
  Register& state = registers_[register_index];
  const RequestOrder lower_bound = read.lower_bounds[register_index - read.range.first];
  // Several trims may explain zeros. Only what follows from all of them is recorded.
  std::optional<RequestOrder> earliest;
  RequestOrder latest;
  for (auto version = state.find_first_from(lower_bound); version != state.versions.end();
       ++version) {
    const bool is_submitted_later =
        version->order.lease_epoch == read.order.lease_epoch && version->order > read.order;
    const bool is_excluded_trim =
        content_id == ContentId::kZeros && version->exclusion_reason != nullptr;
    if (version->content_id != content_id || is_submitted_later || is_excluded_trim) continue;
    earliest = earliest.value_or(version->order);
    latest = version->order;
  }
  if (!earliest) {
    return on_violation_(fmt::format(
        "wrong read: {} returned content {} for register {}; expected the content of {} or of a "
        "later write that may precede the read",
        describe_request(read.order), to_integer(content_id), register_index,
        describe_request(lower_bound)));
  }
  if (*earliest == latest) {
    ++*clock_;
    const RegisterRange block = RegisterLayout::get_block_registers(register_index);
    for (std::uint32_t index = block.first; index < block.end; ++index) {
      record_effect(index, latest);
    }
  }
  state.latest_effective_order = std::max(state.latest_effective_order, *earliest);
  exclude_skipped_writes(read, register_index, latest);
}

bool HistoryChecker::is_at_least(const Operation& write, std::uint32_t register_index,
                                 ContentId content_id) const {
  const std::vector<Version>& versions = registers_[register_index].versions;
  return std::any_of(std::ranges::lower_bound(versions, write.order, {}, &Version::order),
                     versions.end(),
                     [&](const Version& version) { return version.content_id == content_id; });
}

std::uint64_t HistoryChecker::check_snapshot(const SnapshotContents& contents,
                                             std::uint64_t start_time, std::uint64_t end_time,
                                             std::string_view subject) const {
  std::uint64_t time = start_time;
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (std::size_t index = 0; index < registers_.size(); ++index) {
      const std::optional<ContentId>& content_id = contents[index];
      if (!content_id) continue;
      const std::uint64_t crash_time = find_crash_time(registers_[index], *content_id, time);
      if (crash_time > end_time) {
        on_violation_(
            fmt::format("wrong {}: register {} has content {}, which it did not have from time {} "
                        "to {}; it cannot be older than time {}",
                        subject, index, to_integer(*content_id), time, end_time, start_time));
        return start_time;
      }
      has_moved |= std::exchange(time, crash_time) != crash_time;
    }
  }
  return time;
}

std::uint64_t HistoryChecker::find_crash_time(const Register& state, ContentId content_id,
                                              std::uint64_t time) const {
  std::uint64_t crash_time = UINT64_MAX;
  std::uint64_t replacement_time = UINT64_MAX;
  for (auto version = state.versions.rbegin(); version != state.versions.rend(); ++version) {
    const std::uint64_t first_time = std::max(time, version->submission_time);
    if (version->content_id == content_id && version->exclusion_reason == nullptr &&
        first_time < replacement_time) {
      crash_time = std::min(crash_time, first_time);
    }
    replacement_time = std::min(replacement_time, version->acknowledgement_time);
  }
  return crash_time;
}

void HistoryChecker::start_from(const SnapshotContents& contents, std::uint64_t request_count) {
  request_count_ = request_count;
  for (std::size_t index = 0; index < registers_.size(); ++index) {
    registers_[index].versions.front().content_id = contents[index].value_or(ContentId::kZeros);
  }
}

void HistoryChecker::record_effect(std::uint32_t register_index, RequestOrder order) {
  Register& state = registers_[register_index];
  const auto version = state.find_first_from(order);
  if (version == state.versions.end() || version->order != order) return;
  if (version->exclusion_reason != nullptr) {
    on_violation_(fmt::format("excluded write: {} took effect on register {}, although {}",
                              describe_request(order), register_index, version->exclusion_reason));
  }
  version->has_taken_effect = true;
  version->acknowledgement_time = std::min(version->acknowledgement_time, get_time());
  state.latest_effective_order = std::max(state.latest_effective_order, order);
}

void HistoryChecker::exclude_skipped_writes(const Operation& read, std::uint32_t register_index,
                                            RequestOrder seen) {
  Register& state = registers_[register_index];
  for (auto version = state.find_first_from(seen) + 1;
       version != state.versions.end() && version->order < read.order; ++version) {
    if (version->has_taken_effect) {
      on_violation_(fmt::format("missed write: {} did not see {} on register {}",
                                describe_request(read.order), describe_request(version->order),
                                register_index));
    }
    version->exclusion_reason = "a later read did not see it";
  }
}

}  // namespace keel::simulation
