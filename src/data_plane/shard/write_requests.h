#pragma once

#include "data_plane/shard/request.h"

namespace keel::shard {

// A request that changes a member, and is answered once the change is durable.
class CommittedRequest : public Request, private CommitWaiter {
 public:
  using Request::Request;

 protected:
  // Answers with the member's status as of now, because later changes may not be in the commit.
  void finish_after_commit();

 private:
  void on_commit() override;

  wire::MemberStatus status_;
};

// kAppend, kStage and kForward.
class WriteRequest : public CommittedRequest {
 public:
  using CommittedRequest::CommittedRequest;
  void start(const wire::Frame& frame) override;

 private:
  void execute() override;
  wire::Result apply_write();

  Write write_;
  Sequence previous_sequence_{};
};

// kAccept. It is queued, so that it follows the writes that it refers to.
class AcceptRequest : public CommittedRequest {
 public:
  using CommittedRequest::CommittedRequest;
  void start(const wire::Frame& frame) override;

 private:
  void execute() override;

  wire::AcceptRequest body_;
};

// kRenew. Like kPromise, it does not wait for the scheduler.
class RenewRequest : public CommittedRequest {
 public:
  using CommittedRequest::CommittedRequest;
  void start(const wire::Frame& frame) override;
};

class PromiseRequest : public Request, private CommitWaiter {
 public:
  using Request::Request;
  void start(const wire::Frame& frame) override;

 private:
  void on_commit() override;
};

}  // namespace keel::shard
