#include <algorithm>
#include <cstdio>
#include <deque>
#include <exception>
#include <limits>
#include <vector>

#include "keel/client.h"
#include "keel/keel.h"

namespace {

using keel::StatusCode;

static_assert(KEEL_BUSY == static_cast<int>(StatusCode::kBusy) &&
              KEEL_DETACHED == static_cast<int>(StatusCode::kDetached) &&
              KEEL_INTERNAL == static_cast<int>(StatusCode::kInternal));
static_assert(KEEL_READ == static_cast<int>(keel::Operation::kRead) &&
              KEEL_WRITE == static_cast<int>(keel::Operation::kWrite) &&
              KEEL_TRIM == static_cast<int>(keel::Operation::kTrim));

keel_status to_c_status(keel::Status status) {
  return {.code = static_cast<keel_code>(status.code),
          .retry_delay_us = static_cast<std::uint64_t>(status.retry_delay.count())};
}

// Runs `function`, and converts its exception, which must not reach C code.
template <typename Function>
keel_code call_guarded(keel_error* error, Function function) noexcept {
  try {
    function();
    return KEEL_OK;
  } catch (const std::exception& exception) {
    const auto* known_error = dynamic_cast<const keel::Error*>(&exception);
    const keel_code code =
        known_error != nullptr ? static_cast<keel_code>(known_error->get_code()) : KEEL_INTERNAL;
    if (error != nullptr) {
      error->code = code;
      std::snprintf(error->message, sizeof(error->message), "%s", exception.what());
    }
    return code;
  }
}

template <typename Pointer>
Pointer require_non_null(Pointer pointer, const char* parameter) {
  if (pointer != nullptr) return pointer;
  throw keel::Error(StatusCode::kInvalidArgument, std::string(parameter) + " must not be NULL");
}

keel::AttachOptions to_attach_options(const keel_attach_options* c_options) {
  keel::AttachOptions options;
  if (c_options == nullptr) return options;
  options.is_forced = c_options->is_forced;
  if (c_options->timeout_ms != 0)
    options.timeout = std::chrono::milliseconds{c_options->timeout_ms};
  if (c_options->request_count_max != 0) options.request_count_max = c_options->request_count_max;
  if (c_options->queue_deadline_ms != 0) {
    options.queue_deadline = std::chrono::milliseconds{c_options->queue_deadline_ms};
  }
  return options;
}

// Adapts C callbacks to keel::Request. It allocates only when more requests are incomplete than
// ever before.
class RequestPool {
 public:
  keel::Status submit(keel::Volume& volume, const keel_request& parameters) {
    if (free_requests_.empty()) free_requests_.push_back(&requests_.emplace_back(*this));
    PooledRequest& request = *free_requests_.back();
    request.operation = static_cast<keel::Operation>(parameters.operation);
    request.offset_bytes = parameters.offset_bytes;
    request.length_bytes = parameters.length_bytes;
    request.data = static_cast<std::byte*>(parameters.data);
    request.callback = parameters.callback;
    request.user_data = parameters.user_data;
    const keel::Status status = volume.submit(request);
    if (status.is_ok()) free_requests_.pop_back();
    return status;
  }

 private:
  struct PooledRequest final : keel::Request {
    explicit PooledRequest(RequestPool& pool) : pool(pool) {}

    void on_completion(keel::Status status) override {
      callback(to_c_status(status), user_data);
      pool.free_requests_.push_back(this);
    }

    RequestPool& pool;
    void (*callback)(keel_status, void*) = nullptr;
    void* user_data = nullptr;
  };

  std::deque<PooledRequest> requests_;
  std::vector<PooledRequest*> free_requests_;
};

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): C types are in snake case.
struct keel_client {
  keel::Client client;
};

struct keel_context {
  keel::IoContext context;
};

struct keel_volume {
  RequestPool request_pool;  // Outlives the volume, whose destructor completes requests.
  keel::Volume volume;
};
// NOLINTEND(readability-identifier-naming)

const char* keel_get_code_name(keel_code code) {
  return keel::to_string(static_cast<StatusCode>(code)).data();  // A string literal.
}

keel_client* keel_create_client(const char* config_path, keel_error* error) {
  keel_client* client = nullptr;
  call_guarded(error, [&] {
    client = new keel_client{keel::Client(config_path != nullptr ? config_path : "")};
  });
  return client;
}

void keel_destroy_client(keel_client* client) { delete client; }

keel_context* keel_create_context(keel_client* client, const keel_context_options* options,
                                  keel_error* error) {
  keel_context* context = nullptr;
  call_guarded(error, [&] {
    context = new keel_context{
        keel::IoContext(require_non_null(client, "client")->client,
                        {.is_spinning = options != nullptr && options->is_spinning})};
  });
  return context;
}

void keel_destroy_context(keel_context* context) { delete context; }

keel_volume* keel_attach(keel_context* context, const char* name,
                         const keel_attach_options* options, keel_error* error) {
  keel_volume* volume = nullptr;
  call_guarded(error, [&] {
    volume = new keel_volume{
        .volume = require_non_null(context, "context")
                      ->context.attach(require_non_null(name, "name"), to_attach_options(options))};
  });
  return volume;
}

keel_code keel_detach(keel_volume* volume, keel_error* error) {
  if (volume == nullptr) return KEEL_OK;
  const std::unique_ptr<keel_volume> owner(volume);
  return call_guarded(error, [&] { volume->volume.detach(); });
}

keel_code keel_create_snapshot(keel_volume* volume, const char* name, keel_error* error) {
  return call_guarded(error, [&] {
    require_non_null(volume, "volume")->volume.create_snapshot(require_non_null(name, "name"));
  });
}

keel_code keel_create_snapshot_group(keel_context* context, const char* name,
                                     const char* const* volume_names, size_t volume_count,
                                     keel_error* error) {
  return call_guarded(error, [&] {
    std::vector<std::string> names;
    for (const char* volume_name :
         std::span{require_non_null(volume_names, "volume_names"), volume_count})
      names.emplace_back(require_non_null(volume_name, "an element of volume_names"));
    require_non_null(context, "context")
        ->context.create_snapshot_group(require_non_null(name, "name"), names);
  });
}

keel_volume_info keel_get_volume_info(const keel_volume* volume) {
  const keel::VolumeQos qos = volume->volume.get_qos();
  return {.size_bytes = volume->volume.get_size_bytes(),
          .reservation_iops = qos.reservation_iops,
          .limit_iops = qos.limit_iops,
          .limit_bytes_per_second = qos.limit_bytes_per_second,
          .weight = qos.weight};
}

keel_volume_statistics keel_get_volume_statistics(const keel_volume* volume) {
  const keel::VolumeStatistics statistics = volume->volume.get_statistics();
  const auto get_ns = [](std::chrono::nanoseconds time) -> std::uint64_t { return time.count(); };
  return {.request_count = statistics.request_count,
          .read_count = statistics.read_count,
          .write_count = statistics.write_count,
          .read_bytes = statistics.read_bytes,
          .write_bytes = statistics.write_bytes,
          .busy_count = statistics.busy_count,
          .failover_count = statistics.failover_count,
          .pending_request_count = statistics.pending_request_count,
          .own_cap_ns = get_ns(statistics.times.own_cap),
          .client_queue_ns = get_ns(statistics.times.client_queue),
          .network_ns = get_ns(statistics.times.network),
          .shard_queue_ns = get_ns(statistics.times.shard_queue),
          .media_ns = get_ns(statistics.times.media),
          .failover_ns = get_ns(statistics.times.failover)};
}

keel_status keel_submit(keel_volume* volume, const keel_request* request) {
  if (volume == nullptr || request == nullptr || request->callback == nullptr ||
      static_cast<unsigned>(request->operation) > KEEL_TRIM) {
    return {.code = KEEL_INVALID_ARGUMENT};
  }
  return to_c_status(volume->request_pool.submit(volume->volume, *request));
}

bool keel_poll(keel_context* context) { return context->context.poll(); }

bool keel_wait(keel_context* context, uint64_t timeout_us) {
  constexpr std::uint64_t kTimeoutUsMax = std::numeric_limits<std::int64_t>::max() / 1000;
  return context->context.wait(std::chrono::microseconds{std::min(timeout_us, kTimeoutUsMax)});
}

void keel_wake(keel_context* context) { context->context.wake(); }
