#include "front_ends/nvme/controller.h"

namespace keel::nvme {
namespace {

// MQES, contiguous queues, a timeout of 15 s, and the NVM command set.
constexpr std::uint64_t kCapabilities =
    (kQueueDepthMax - 1) | 1U << 16 | 30U << 24 | std::uint64_t{1} << 37;
constexpr std::uint32_t kShutdownComplete = 2U << 2;  // CSTS.SHST.
constexpr std::uint32_t kRetainEvent = 1U << 15;      // RAE.
constexpr std::uint32_t kQueueCounts = (kIoQueueCountMax - 1) * 0x10001;
constexpr std::size_t kLogPageBytes = 4096;
constexpr std::size_t kAvailableSpareOffset = 3;  // In LogPage::kHealth.

// Checks that `data` has the size of the host's buffer.
AdminResponse make_data_response(const Submission& submission, std::vector<std::byte> data) {
  if (submission.data.type != DescriptorType::kTransport)
    return {CommandStatus::kInvalidDescriptorType};
  if (submission.data.length_bytes != data.size()) return {CommandStatus::kInvalidDataLength};
  return {.data = std::move(data)};
}

}  // namespace

Controller::Controller(const Subsystem& subsystem, std::uint16_t id, const ConnectRequest& request)
    : subsystem_(subsystem),
      id_(id),
      host_nqn_(request.host_nqn),
      is_fenced_(request.is_fenced),
      keep_alive_timeout_(request.keep_alive_timeout),
      logged_size_bytes_(subsystem.size_bytes) {}

std::optional<AdminResponse> Controller::execute_command(const Submission& submission) {
  if (submission.is_fabrics()) return access_property(submission);
  if ((configuration_ & kEnable) == 0) return AdminResponse{CommandStatus::kSequenceError};
  switch (AdminOpcode{submission.opcode}) {
    case AdminOpcode::kGetLogPage:
      return get_log_page(submission);
    case AdminOpcode::kIdentify:
      return identify(submission);
    case AdminOpcode::kAbort:
      return AdminResponse{.result = 1};  // The command was not aborted.
    case AdminOpcode::kSetFeatures:
      return set_feature(submission);
    case AdminOpcode::kGetFeatures:
      return get_feature(submission);
    case AdminOpcode::kAsyncEventRequest:
      if (event_request_ids_.size() == kEventRequestCountMax)
        return AdminResponse{CommandStatus::kAsyncEventLimit};
      event_request_ids_.push_back(submission.command_id);
      return std::nullopt;
    case AdminOpcode::kKeepAlive:
      return AdminResponse{};
    default:
      return AdminResponse{CommandStatus::kInvalidOpcode};
  }
}

std::optional<std::uint16_t> Controller::take_event_request() {
  if (!has_namespace_change() || is_event_masked_ || event_request_ids_.empty() ||
      (enabled_events_ & kNamespaceNotices) == 0) {
    return std::nullopt;
  }
  is_event_masked_ = true;
  const std::uint16_t command_id = event_request_ids_.front();
  event_request_ids_.pop_front();
  return command_id;
}

AdminResponse Controller::access_property(const Submission& submission) {
  const Property property{submission.dword11};
  if (submission.get_fabrics_type() == FabricsType::kPropertySet) {
    if (property != Property::kConfiguration) return {CommandStatus::kInvalidField};
    configuration_ = submission.dword12;
    if ((configuration_ & kEnable) == 0) {
      event_request_ids_.clear();
      enabled_events_ = 0;
      is_event_masked_ = false;
    }
    return {};
  }
  if (submission.get_fabrics_type() == FabricsType::kConnect)
    return {CommandStatus::kSequenceError};
  if (submission.get_fabrics_type() != FabricsType::kPropertyGet)
    return {CommandStatus::kInvalidOpcode};
  switch (property) {
    case Property::kCapabilities:
      return {.result = kCapabilities};
    case Property::kVersion:
      return {.result = kVersion};
    case Property::kConfiguration:
      return {.result = configuration_};
    case Property::kStatus:
      return {.result = (configuration_ & kEnable) |
                        ((configuration_ & kShutdown) != 0 ? kShutdownComplete : 0)};
  }
  return {CommandStatus::kInvalidField};
}

AdminResponse Controller::identify(const Submission& submission) const {
  const auto type = static_cast<IdentifyType>(submission.dword10);
  if ((type == IdentifyType::kNamespace || type == IdentifyType::kNamespaceDescriptors) &&
      submission.namespace_id != kNamespaceId) {
    return {CommandStatus::kInvalidNamespace};
  }
  auto data = subsystem_.identify(type, submission.namespace_id, id_);
  const bool is_nvm_command_set = submission.dword11 >> 24 == 0;
  if (!data || !is_nvm_command_set) return {CommandStatus::kInvalidField};
  return make_data_response(submission, std::move(*data));
}

AdminResponse Controller::get_log_page(const Submission& submission) {
  const auto page = static_cast<LogPage>(submission.dword10);
  const std::uint64_t size_bytes =
      4 * (std::uint64_t{submission.dword10 >> 16 | submission.dword11 << 16} + 1);
  const std::size_t offset_bytes = submission.dword12;
  if (page < LogPage::kError || page > LogPage::kChangedNamespaces)
    return {CommandStatus::kInvalidLogPage};
  if (size_bytes > kAdminDataBytesMax || offset_bytes >= kLogPageBytes || submission.dword13 != 0)
    return {CommandStatus::kInvalidField};
  std::vector<std::byte> data(kLogPageBytes);
  if (page == LogPage::kHealth) data[kAvailableSpareOffset] = std::byte{100};
  if (page == LogPage::kChangedNamespaces) {
    if (has_namespace_change()) data[0] = std::byte{kNamespaceId};
    if ((submission.dword10 & kRetainEvent) == 0) {
      logged_size_bytes_ = subsystem_.size_bytes;
      is_event_masked_ = false;
    }
  }
  data.erase(data.begin(), data.begin() + static_cast<std::ptrdiff_t>(offset_bytes));
  data.resize(size_bytes);
  return make_data_response(submission, std::move(data));
}

AdminResponse Controller::set_feature(const Submission& submission) {
  switch (static_cast<Feature>(submission.dword10)) {
    case Feature::kQueueCount:
      return {.result = kQueueCounts};
    case Feature::kAsyncEvents:
      enabled_events_ = submission.dword11;
      return {};
    case Feature::kKeepAliveTimer:
      keep_alive_timeout_ = std::chrono::milliseconds{submission.dword11};
      return {};
    default:
      return {CommandStatus::kInvalidField};
  }
}

AdminResponse Controller::get_feature(const Submission& submission) const {
  switch (static_cast<Feature>(submission.dword10)) {
    case Feature::kArbitration:
    case Feature::kPowerManagement:
    case Feature::kTemperatureThreshold:
    case Feature::kErrorRecovery:
    case Feature::kWriteAtomicity:
      return {};
    case Feature::kQueueCount:
      return {.result = kQueueCounts};
    case Feature::kAsyncEvents:
      return {.result = enabled_events_};
    case Feature::kKeepAliveTimer:
      return {.result = static_cast<std::uint64_t>(keep_alive_timeout_ / 1ms)};
  }
  return {CommandStatus::kInvalidField};
}

}  // namespace keel::nvme
