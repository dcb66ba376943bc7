/* A fio engine for the native API. Each job attaches one volume, and so holds its lease. */

#include <fio.h>
#include <optgroup.h>

#include "keel/keel.h"

enum { kWaitTimeoutMicroseconds = 100 * 1000 };

struct Options {
  void* padding; /* fio takes an offset of zero for a missing one. */
  char* config_path;
  char* volume_name;
  unsigned is_spinning;
};

struct Job {
  keel_client* client;
  keel_context* context;
  keel_volume* volume;
  /* Has room for iodepth requests. fio has been given the first `reported_count`. */
  struct io_u** completed;
  unsigned completed_count;
  unsigned reported_count;
};

static void detach_volume(struct Job* job) {
  keel_error error;
  if (keel_detach(job->volume, &error) != KEEL_OK) log_err("keel: %s\n", error.message);
  keel_destroy_context(job->context);
  keel_destroy_client(job->client);
}

/* detach_volume must follow, also after a failure. */
static bool attach_volume(struct Job* job, const struct Options* options) {
  const keel_context_options context_options = {.is_spinning = options->is_spinning != 0};
  keel_error error = {.message = "the option `volume` is missing"};
  if (options->volume_name != NULL) job->client = keel_create_client(options->config_path, &error);
  if (job->client != NULL)
    job->context = keel_create_context(job->client, &context_options, &error);
  if (job->context != NULL) {
    job->volume = keel_attach(job->context, options->volume_name, NULL, &error);
  }
  if (job->volume == NULL) log_err("keel: %s\n", error.message);
  return job->volume != NULL;
}

/* Runs before fio forks the job, and the client's threads would not survive that. */
static int read_volume_size(struct thread_data* thread) {
  if (thread->files_index == 0) {
    add_file(thread, "keel", 0, 0);
    thread->o.nr_files = 1;
  }
  struct Job job = {0};
  const bool is_attached = attach_volume(&job, thread->eo);
  if (is_attached) thread->files[0]->real_file_size = keel_get_volume_info(job.volume).size_bytes;
  detach_volume(&job);
  return is_attached ? 0 : 1;
}

static int start_job(struct thread_data* thread) {
  struct Job* job = thread->io_ops_data = calloc(1, sizeof(*job));
  if (job == NULL) return 1;
  job->completed = calloc(thread->o.iodepth, sizeof(struct io_u*));
  return job->completed != NULL && attach_volume(job, thread->eo) ? 0 : 1;
}

static void finish_job(struct thread_data* thread) {
  struct Job* job = thread->io_ops_data;
  if (job == NULL) return;
  detach_volume(job);
  free(job->completed);
  free(job);
}

static int get_error_number(keel_code code) {
  if (code == KEEL_OK) return 0;
  log_err("keel: a request failed with %s\n", keel_get_code_name(code));
  return code == KEEL_NO_SPACE ? ENOSPC : code == KEEL_INVALID_ARGUMENT ? EINVAL : EIO;
}

static void record_completion(keel_status status, void* user_data) {
  struct io_u* unit = user_data;
  struct Job* job = unit->engine_data;
  unit->error = get_error_number(status.code);
  job->completed[job->completed_count++] = unit;
}

static enum fio_q_status submit_request(struct thread_data* thread, struct io_u* unit) {
  fio_ro_check(thread, unit);
  if (ddir_sync(unit->ddir)) return FIO_Q_COMPLETED; /* A completed write is durable. */
  static const keel_operation kOperations[] = {
      [DDIR_READ] = KEEL_READ, [DDIR_WRITE] = KEEL_WRITE, [DDIR_TRIM] = KEEL_TRIM};
  const struct Job* job = unit->engine_data = thread->io_ops_data;
  const keel_request request = {.operation = kOperations[unit->ddir],
                                .offset_bytes = unit->offset,
                                .length_bytes = unit->xfer_buflen,
                                .data = unit->xfer_buf,
                                .callback = record_completion,
                                .user_data = unit};
  const keel_status status = keel_submit(job->volume, &request);
  if (status.code == KEEL_OK) return FIO_Q_QUEUED;
  if (status.code == KEEL_BUSY) {
    /* fio retries after the next completion. If `unit` is its only request, it retries at once and
     * never polls, although a handover ends only in a poll. */
    if (thread->cur_depth <= 1) keel_wait(job->context, status.retry_delay_us);
    return FIO_Q_BUSY;
  }
  unit->error = get_error_number(status.code);
  return FIO_Q_COMPLETED;
}

static int wait_for_completions(struct thread_data* thread, unsigned count_min, unsigned count_max,
                                const struct timespec* timeout fio_unused) {
  struct Job* job = thread->io_ops_data;
  job->completed_count -= job->reported_count;
  memmove(job->completed, job->completed + job->reported_count,
          job->completed_count * sizeof(struct io_u*));
  if (job->completed_count == 0) keel_poll(job->context);
  while (job->completed_count < count_min) keel_wait(job->context, kWaitTimeoutMicroseconds);
  job->reported_count = min(job->completed_count, count_max);
  return (int)job->reported_count;
}

static struct io_u* get_completion(struct thread_data* thread, int index) {
  const struct Job* job = thread->io_ops_data;
  return job->completed[index];
}

static int skip_file_operation(struct thread_data* thread fio_unused,
                               struct fio_file* file fio_unused) {
  return 0;
}

static struct fio_option option_table[] = {
    {.name = "volume",
     .lname = "Volume",
     .help = "The name of the volume",
     .type = FIO_OPT_STR_STORE,
     .off1 = offsetof(struct Options, volume_name),
     .category = FIO_OPT_C_ENGINE},
    {.name = "keel_config",
     .lname = "Client configuration",
     .help = "The client configuration; $KEEL_CONFIG by default",
     .type = FIO_OPT_STR_STORE,
     .off1 = offsetof(struct Options, config_path),
     .category = FIO_OPT_C_ENGINE},
    {.name = "busy_poll",
     .lname = "Busy poll",
     .help = "Spin for completions instead of blocking",
     .type = FIO_OPT_BOOL,
     .off1 = offsetof(struct Options, is_spinning),
     .category = FIO_OPT_C_ENGINE},
    {0}};

/* fio looks this name up. */
struct ioengine_ops ioengine = {
    .name = "keel",
    .version = FIO_IOOPS_VERSION,
    .flags = FIO_DISKLESSIO | FIO_NOEXTEND | FIO_NODISKUTIL | FIO_NO_OFFLOAD,
    .setup = read_volume_size,
    .init = start_job,
    .cleanup = finish_job,
    .queue = submit_request,
    .getevents = wait_for_completions,
    .event = get_completion,
    .open_file = skip_file_operation,
    .invalidate = skip_file_operation,
    .options = option_table,
    .option_struct_size = sizeof(struct Options)};
