#include "front_ends/csi/grpc_server.h"

#include <fmt/core.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>

#include <thread>

#include "keel/status.h"

// Only this file includes gRPC. Its generic service needs no generated code.
namespace keel::csi {
namespace {

// Further calls wait until a thread is free.
constexpr std::size_t kThreadCount = 64;
constexpr int kRequestBytesMax = 1 << 20;
// gRPC's clients drop a response whose metadata exceeds 8 KiB, and a byte can be encoded as three.
constexpr std::size_t kErrorBytesMax = 2048;

// Returns whether the queue's only operation has succeeded.
bool wait_for_operation(grpc::CompletionQueue& queue) {
  void* tag = nullptr;
  bool has_succeeded = false;
  return queue.Next(&tag, &has_succeeded) && has_succeeded;
}

// Returns false once the server has stopped.
bool serve_call(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue,
                const Methods& methods) {
  grpc::GenericServerContext context;
  grpc::GenericServerAsyncReaderWriter stream{&context};
  service.RequestCall(&context, &stream, &queue, &queue, &context);
  if (!wait_for_operation(queue)) return false;

  grpc::ByteBuffer buffer;
  grpc::Slice request;
  stream.Read(&buffer, &context);
  const CallResult result =
      wait_for_operation(queue) && buffer.DumpToSingleSlice(&request).ok()
          ? methods.call_method(context.method(), {request.begin(), request.end()})
          : CallResult{CallCode::kInvalidArgument, "the call has no request"};
  if (result.code == CallCode::kOk) {
    const grpc::Slice response{result.text};
    stream.WriteAndFinish(grpc::ByteBuffer{&response, 1}, {}, grpc::Status::OK, &context);
  } else {
    stream.Finish(
        {static_cast<grpc::StatusCode>(result.code), result.text.substr(0, kErrorBytesMax)},
        &context);
  }
  wait_for_operation(queue);
  return true;
}

}  // namespace

struct GrpcServer::State {
  grpc::AsyncGenericService service;
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues;  // One for each thread.
  std::unique_ptr<grpc::Server> server;
  std::vector<std::jthread> threads;
};

GrpcServer::GrpcServer(const std::string& socket_path, const Methods& methods)
    : state_(std::make_unique<State>()) {
  grpc::ServerBuilder builder;
  builder.AddListeningPort("unix:" + socket_path, grpc::InsecureServerCredentials());
  builder.SetMaxReceiveMessageSize(kRequestBytesMax);
  builder.RegisterAsyncGenericService(&state_->service);
  while (state_->queues.size() < kThreadCount)
    state_->queues.push_back(builder.AddCompletionQueue());
  state_->server = builder.BuildAndStart();
  if (state_->server == nullptr)
    throw Error(StatusCode::kInvalidArgument, fmt::format("cannot listen on {}", socket_path));
  for (const auto& queue : state_->queues) {
    state_->threads.emplace_back([&service = state_->service, &queue = *queue, &methods] {
      while (serve_call(service, queue, methods)) continue;
    });
  }
}

GrpcServer::~GrpcServer() {
  state_->server->Shutdown(std::chrono::system_clock::now());
  state_->threads.clear();
  for (const auto& queue : state_->queues) {
    queue->Shutdown();
    wait_for_operation(*queue);
  }
}

}  // namespace keel::csi
