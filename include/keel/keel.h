/* The C API. It has the reads, writes, trims and snapshots of keel/client.h, and the same rules: a
 * keel_client is thread-safe; a keel_context and its volumes are used by one thread at a time; a
 * callback may call keel_submit, keel_wake and the keel_get_ functions, but must not attach,
 * detach, take a snapshot, poll, wait or destroy its context. */
#ifndef KEEL_KEEL_H_
#define KEEL_KEEL_H_

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming): C types are in snake case. */

typedef struct keel_client keel_client;
typedef struct keel_context keel_context;
typedef struct keel_volume keel_volume;

/* keel/status.h documents each code. */
typedef enum keel_code {
  KEEL_OK = 0,
  KEEL_BUSY = 1,
  KEEL_INVALID_ARGUMENT = 2,
  KEEL_FENCED = 3,
  KEEL_NO_SPACE = 4,
  KEEL_CORRUPT = 5,
  KEEL_DETACHED = 6,
  KEEL_NOT_FOUND = 7,
  KEEL_CONFLICT = 8,
  KEEL_INSUFFICIENT_CAPACITY = 9,
  KEEL_PERMISSION_DENIED = 10,
  KEEL_UNAVAILABLE = 11,
  KEEL_INTERNAL = 12
} keel_code;

/* The result of an I/O request. */
typedef struct keel_status {
  keel_code code;
  uint64_t retry_delay_us; /* Set with KEEL_BUSY only. */
} keel_status;

/* Filled in when a control operation fails. Every `error` parameter may be NULL. */
typedef struct keel_error {
  keel_code code;
  char message[512]; /* Null-terminated. Names the cause and the remedy. */
} keel_error;

/* In both option structures, zero selects the default, and NULL selects all defaults. */
typedef struct keel_context_options {
  bool is_spinning; /* keel_wait busy-polls instead of blocking. */
} keel_context_options;

typedef struct keel_attach_options {
  bool is_forced;             /* Takes the lease even if another client holds it. */
  uint32_t timeout_ms;        /* For fencing the previous holder. Default 30,000. */
  uint32_t request_count_max; /* Incomplete requests before KEEL_BUSY. Default 4,096. */
  uint32_t queue_deadline_ms; /* Predicted wait at the caps before KEEL_BUSY. Default 1,000. */
} keel_attach_options;

typedef struct keel_volume_info {
  uint64_t size_bytes;
  uint64_t reservation_iops;
  uint64_t limit_iops;
  uint64_t limit_bytes_per_second;
  uint64_t weight;
} keel_volume_info;

/* keel/statistics.h documents each field. */
typedef struct keel_volume_statistics {
  uint64_t request_count;
  uint64_t read_count;
  uint64_t write_count;
  uint64_t read_bytes;
  uint64_t write_bytes;
  uint64_t busy_count;
  uint64_t failover_count;
  uint64_t pending_request_count;
  uint64_t own_cap_ns;
  uint64_t client_queue_ns;
  uint64_t network_ns;
  uint64_t shard_queue_ns;
  uint64_t media_ns;
  uint64_t failover_ns;
} keel_volume_statistics;

typedef enum keel_operation {
  KEEL_READ = 0,
  KEEL_WRITE = 1, /* Durable on two nodes at completion. */
  KEEL_TRIM = 2   /* The range then reads as zeros. */
} keel_operation;

/* keel_submit copies this structure, but not the bytes at `data`, which must stay valid until the
 * callback. Any alignment is allowed; a read or write is at most 32 MiB long. */
typedef struct keel_request {
  keel_operation operation;
  uint64_t offset_bytes;
  uint64_t length_bytes;
  void* data;
  void (*callback)(keel_status status, void* user_data);
  void* user_data;
} keel_request;

/* NOLINTEND(readability-identifier-naming) */

/* Returns a static string, such as "no_space". */
const char* keel_get_code_name(keel_code code);

/* Reads the configuration at `config_path`, or at $KEEL_CONFIG if that is NULL. The functions that
 * return a handle return NULL on failure, and those that destroy one accept NULL. */
keel_client* keel_create_client(const char* config_path, keel_error* error);
void keel_destroy_client(keel_client* client);

keel_context* keel_create_context(keel_client* client, const keel_context_options* options,
                                  keel_error* error);
void keel_destroy_context(keel_context* context);

/* Both block the caller and keep polling the context. keel_detach completes the accepted requests,
 * releases the lease and frees `volume`, even if it fails. */
keel_volume* keel_attach(keel_context* context, const char* name,
                         const keel_attach_options* options, keel_error* error);
keel_code keel_detach(keel_volume* volume, keel_error* error);

/* Takes a snapshot that has every write which completed before the call. It blocks the caller and
 * keeps polling the context. keel_attach opens the snapshot read-only as "VOLUME@NAME". */
keel_code keel_create_snapshot(keel_volume* volume, const char* name, keel_error* error);
/* The same for up to 32 volumes at one instant. Other contexts and hosts may hold some of them. */
keel_code keel_create_snapshot_group(keel_context* context, const char* name,
                                     const char* const* volume_names, size_t volume_count,
                                     keel_error* error);

keel_volume_info keel_get_volume_info(const keel_volume* volume);
keel_volume_statistics keel_get_volume_statistics(const keel_volume* volume);

/* Never blocks. The callback is called, later and once, if and only if this returns KEEL_OK. A
 * volume also gets KEEL_BUSY once its backlog would wait for about 10 ms: above its reservation, or
 * while the shards cannot serve that. */
keel_status keel_submit(keel_volume* volume, const keel_request* request);

/* Send submitted requests, run the callbacks that are ready, and return whether there was any work.
 * keel_poll never blocks. keel_wait waits up to `timeout_us` for work. */
bool keel_poll(keel_context* context);
bool keel_wait(keel_context* context, uint64_t timeout_us);
/* Makes the current or the next keel_wait return. Any thread may call it. */
void keel_wake(keel_context* context);

#ifdef __cplusplus
}
#endif

#endif /* KEEL_KEEL_H_ */
