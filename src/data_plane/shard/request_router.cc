#include "data_plane/shard/request_router.h"

#include <algorithm>

namespace keel::shard {
namespace {

using wire::MessageType;
using wire::Result;

// Another node can only read, and can advance the member no further than the holder's request did.
bool is_permitted(const Session& session, const wire::FrameHeader& header) {
  return session.pull_scope.is_empty() ||
         (wire::is_pull(header.type) && wire::get_pull_scope(header) == session.pull_scope);
}

Result apply_header(Session& session, const wire::FrameHeader& header) {
  if (!session.has_member()) return Result::kUnknownMember;
  if (!is_permitted(session, header)) return Result::kDenied;
  const LeaseEpoch lease_epoch = session.capability.lease_epoch;
  if (get_epoch(header.view_id) != lease_epoch ||
      get_epoch(std::max(header.settled_through, header.delta_base)) > lease_epoch) {
    return Result::kInvalid;
  }
  HostedMember& member = *session.member;
  if (member.get_protocol().is_stale(header.view_id)) return Result::kStaleView;
  if (member.get_protocol().apply_header(header)) {
    member.promise_commit_index = session.context.store.request_commit();
    // They would be rejected at dispatch anyway; this way they are not charged, and the view change
    // does not wait behind them.
    while (!member.queued_requests.empty()) {
      static_cast<Request&>(member.queued_requests.front()).finish_with_status(Result::kStaleView);
    }
  }
  return Result::kOk;
}

// Returns false after refusing the request.
bool accept_header(Session& session, const wire::FrameHeader& header) {
  const Result result = apply_header(session, header);
  if (result != Result::kOk) session.send_status(header, result);
  return result == Result::kOk;
}

template <typename T>
bool start_request(RequestPool<T>& pool, Session& session, const wire::Frame& frame) {
  if (session.has_member()) session.member->get_store().prefetch_state();
  if (accept_header(session, frame.header)) pool.start_request(session, frame);
  return true;
}

bool is_epoch_check(const wire::Frame& frame) {
  const auto range = wire::read_body<wire::ReadRequest>(frame);
  return range && range->block_count == 0;
}

}  // namespace

bool RequestRouter::route(Session& session, const wire::Frame& frame) {
  switch (frame.header.type) {
    case MessageType::kAppend:
    case MessageType::kStage:
    case MessageType::kForward:
      return start_request(writes_, session, frame);
    case MessageType::kRead:
      if (!is_epoch_check(frame)) return start_request(reads_, session, frame);
      if (accept_header(session, frame.header)) session.answer_epoch_check(frame.header);
      return true;
    case MessageType::kReadTail:
    case MessageType::kPullBlocks:
      return start_request(reads_, session, frame);
    case MessageType::kList:
    case MessageType::kPullList:
      return start_request(lists_, session, frame);
    case MessageType::kAccept:
      return start_request(accepts_, session, frame);
    case MessageType::kRenew:
      return start_request(renewals_, session, frame);
    case MessageType::kPromise:
      return start_request(promises_, session, frame);
    case MessageType::kSync:
      return start_request(syncs_, session, frame);
    case MessageType::kRepair:
      return start_request(repairs_, session, frame);
    default:
      return false;
  }
}

}  // namespace keel::shard
