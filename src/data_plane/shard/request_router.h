#pragma once

#include "data_plane/shard/read_requests.h"
#include "data_plane/shard/repair_request.h"
#include "data_plane/shard/sync_request.h"
#include "data_plane/shard/write_requests.h"

namespace keel::shard {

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

}  // namespace keel::shard
