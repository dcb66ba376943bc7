#include "control_plane/controller/logic/metering/io_account.h"

#include "control_plane/controller/logic/leases/attachments.h"

namespace keel::controller {
namespace {

constexpr std::size_t kAttachmentCountMax = 4;

// Drops the earliest attachment that has ended. At most two have not.
void drop_attachment(VolumeRecord& volume) {
  std::vector<AttachmentIo>& attachments = volume.io.attachments;
  std::ranges::sort(attachments, {}, &AttachmentIo::attach_epoch);
  const auto dropped = std::ranges::find_if(attachments, [&](const AttachmentIo& attachment) {
    return !is_active_attachment(volume.lease, attachment.attach_epoch) &&
           !is_standby_attachment(volume.lease, attachment.attach_epoch);
  });
  volume.io.dropped_epoch = std::max(volume.io.dropped_epoch, dropped->attach_epoch);
  attachments.erase(dropped);
}

}  // namespace

std::optional<AttachmentIo> get_reported_io(const wire::LeaseReport& report) {
  if (!report.attach_epoch || !report.io_totals) return std::nullopt;
  return AttachmentIo{*report.attach_epoch, *report.io_totals};
}

IoTotals get_unrecorded_io(const VolumeRecord& volume, const AttachmentIo& reported) {
  const IoAccount& account = volume.io;
  const LeaseEpoch epoch = reported.attach_epoch;
  const auto recorded = std::ranges::find(account.attachments, epoch, &AttachmentIo::attach_epoch);
  if (recorded == account.attachments.end()) {
    const bool is_new = epoch > account.dropped_epoch && epoch <= volume.lease.get_last_epoch();
    return is_new ? reported.totals : IoTotals{};
  }
  IoTotals increase;
  for (const auto field : IoTotals::kFields)
    increase.*field =
        std::max(reported.totals.*field, recorded->totals.*field) - recorded->totals.*field;
  return increase;
}

bool add_reported_io(VolumeRecord& volume, const AttachmentIo& reported) {
  const IoTotals increase = get_unrecorded_io(volume, reported);
  if (increase == IoTotals{}) return false;
  volume.io.totals += increase;
  std::vector<AttachmentIo>& attachments = volume.io.attachments;
  const auto recorded =
      std::ranges::find(attachments, reported.attach_epoch, &AttachmentIo::attach_epoch);
  if (recorded != attachments.end()) {
    recorded->totals += increase;
  } else {
    attachments.push_back(reported);
  }
  if (attachments.size() > kAttachmentCountMax) drop_attachment(volume);
  return true;
}

bool add_reported_io(VolumeRecord& volume, const wire::LeaseReport& report) {
  const std::optional<AttachmentIo> reported = get_reported_io(report);
  return reported && add_reported_io(volume, *reported);
}

}  // namespace keel::controller
