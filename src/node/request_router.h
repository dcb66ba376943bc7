#pragma once

#include "node/read_requests.h"
#include "node/repair_request.h"
#include "node/sync_request.h"
#include "node/write_requests.h"

namespace keel::node {

// Applies a request's header to its member, and starts the request. It owns the requests.
class RequestRouter {
 public:
  // Returns false if `frame` is not a request to a member.
  bool route(Session& session, const wire::Frame& frame);

 private:
  RequestPool<WriteRequest> writes_;
  RequestPool<ReadRequest> reads_;
  RequestPool<ListRequest> lists_;
  RequestPool<AcceptRequest> accepts_;
  RequestPool<RenewRequest> renewals_;
  RequestPool<PromiseRequest> promises_;
  RequestPool<SyncRequest> syncs_;
  RequestPool<RepairRequest> repairs_;
};

}  // namespace keel::node
