#include "simulation/scenario/workload.h"

#include <algorithm>

namespace keel::simulation {

constexpr std::uint32_t kBlockRegisterCount = RegisterLayout::kBlockRegisterCount;

void Workload::start(Duration period) {
  for (std::uint32_t index = 0; index < scenario_.burst_count; ++index) {
    cluster_.get_context().loop.schedule(random_.draw_duration({}, period),
                                         [this] { submit_burst(); });
  }
}

void Workload::submit_burst() { submit_burst(cluster_.draw_volume()); }

void Workload::submit_burst(const TrackedVolume& volume) {
  for (LeaseSession* session : cluster_.list_holders(volume)) {
    if (!session->is_current() && !random_.draw_chance(scenario_.former_holder_probability))
      continue;
    const std::uint32_t request_count = random_.draw_between(1, scenario_.burst_request_count_max);
    const std::uint32_t chain_count = random_.draw_between(1, request_count);
    for (std::uint32_t index = 0; index < chain_count; ++index) {
      submit_chain(session->weak_from_this(), request_count / chain_count);
    }
  }
}

void Workload::submit_chain(const std::weak_ptr<LeaseSession>& weak_session,
                            std::uint32_t request_count) {
  const std::shared_ptr<LeaseSession> session = weak_session.lock();
  if (is_stopped_ || request_count == 0 || !session ||
      session->get_request_count() >= scenario_.queue_depth_max) {
    return;
  }
  const RequestSpecification request = draw_request(session->get_volume().layout);
  session->submit(request, [=, this](const RequestOutcome& outcome) {
    if (request.operation == Operation::kWrite && outcome.code == StatusCode::kOk) {
      read_from_former_holders(*weak_session.lock(), request.range);
    }
    submit_chain(weak_session, request_count - 1);
  });
}

void Workload::read_from_former_holders(const LeaseSession& writer, RegisterRange range) {
  for (LeaseSession* session : cluster_.list_holders(writer.get_volume())) {
    if (session->get_epoch() < writer.get_epoch() &&
        session->get_request_count() < scenario_.queue_depth_max) {
      session->submit({Operation::kRead, range}, [](const RequestOutcome& /*outcome*/) {});
    }
  }
}

RequestSpecification Workload::draw_request(const RegisterLayout& layout) {
  RequestSpecification request{Operation::kWrite, draw_range(layout)};
  if (random_.draw_chance(scenario_.read_probability)) {
    request.operation = random_.draw_chance(0.15) ? Operation::kBlockStatus : Operation::kRead;
  } else if (random_.draw_chance(scenario_.trim_probability)) {
    request.operation = Operation::kTrim;
  }
  if (request.operation == Operation::kTrim || request.operation == Operation::kBlockStatus) {
    const RegisterRange other = random_.draw_from(
        {request.range, request.range, draw_range(layout), {0, layout.get_register_count()}});
    request.range = {std::min(request.range.first, other.first),
                     std::max(request.range.end, other.end)};
  }
  return request;
}

RegisterRange Workload::draw_range(const RegisterLayout& layout) {
  const RegisterRange window = layout.get_window(random_.draw_below(layout.get_window_count()));
  const std::uint32_t unit =
      random_.draw_chance(scenario_.unaligned_probability) ? 1 : kBlockRegisterCount;
  const std::uint32_t first =
      window.first + random_.draw_below((window.end - window.first) / unit) * unit;
  const std::uint32_t length =
      random_.draw_between(1, scenario_.request_block_count_max * kBlockRegisterCount / unit) *
      unit;
  return {first, std::min(first + length, window.end)};
}

}  // namespace keel::simulation
