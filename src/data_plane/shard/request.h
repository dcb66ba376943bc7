#pragma once

#include "common/base/object_pool.h"
#include "data_plane/shard/session.h"

namespace keel::shard {

// A request to a member, from its arrival to its reply. It holds its credit for that time.
class Request : public Task, public QueuedRequest {
 public:
  Request(Session& session, const wire::FrameHeader& header)
      : session_(&session), header_(header) {}

  // Parses the body, and answers or queues the request. Its header has been applied to the member.
  // The request may have been destroyed on return.
  virtual void start(const wire::Frame& frame) = 0;

  // Answers with `result` and the member's status, and destroys the request.
  void finish_with_status(wire::Result result);

 protected:
  ShardContext& get_context() const { return session_->context; }
  HostedMember& get_member() const { return *session_->member; }
  // The volume's flow, or for a pull that no I/O waits for, the recovery flow.
  qos::Flow& get_flow() const;
  // Returns kOk unless the member has been deleted or has promised a higher view since the arrival.
  wire::Result check_member() const;

  // Returns false after finishing the request, if it is malformed or its member has no credit.
  [[nodiscard]] bool admit(bool is_valid, std::uint32_t credit);
  // Waits for the scheduler, and then calls execute() if check_member() still passes. The request
  // may have been destroyed on return.
  void enqueue(Duration request_cost, std::uint32_t request_block_count);
  virtual void execute() {}

  // Answers with the member state that header_ holds, and destroys the request.
  void finish(wire::Result result, std::initializer_list<Bytes> body = {}, const Buffer& data = {});

  const SessionPointer session_;
  wire::FrameHeader header_;

 private:
  void start_work() final;
  bool is_write() const final;
  // Sets the priority that the request claims, if it conforms.
  void grant_priority();
  void promote_throttled_changes();
  void record_phase();
  void leave_queue();
  wire::ShardTimes get_shard_times() const;
  void release();
  virtual void destroy() = 0;

  std::uint32_t credit_ = 0;
  bool is_conforming_ = false;  // Even if it is queued as bulk work.
  TimePoint enqueue_time_;
  TimePoint dispatch_time_ = kNever;
};

// Recycles the requests of one kind.
template <typename T>
class RequestPool {
 public:
  void start_request(Session& session, const wire::Frame& frame) {
    requests_.create(*this, session, frame.header).start(frame);
  }

 private:
  class PooledRequest : public T {
   public:
    PooledRequest(RequestPool& pool, Session& session, const wire::FrameHeader& header)
        : T(session, header), pool_(pool) {}

   private:
    void destroy() final { pool_.requests_.destroy(*this); }

    RequestPool& pool_;
  };

  ObjectPool<PooledRequest> requests_;
};

}  // namespace keel::shard
