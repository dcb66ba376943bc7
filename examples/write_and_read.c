/* Writes TEXT to the start of a volume, reads it back and prints it.
 * Usage: KEEL_CONFIG=client.toml write_and_read VOLUME TEXT */

#include <keel/keel.h>
#include <stdio.h>
#include <string.h>

struct Result {
  bool is_complete;
  keel_code code;
};

static void store_result(keel_status status, void* user_data) {
  *(struct Result*)user_data = (struct Result){true, status.code};
}

/* Runs one request to its completion. With no other request waiting, it is never KEEL_BUSY. */
static keel_code transfer_bytes(keel_context* context, keel_volume* volume,
                                keel_operation operation, char* data, size_t length_bytes) {
  struct Result result = {0};
  const keel_request request = {.operation = operation,
                                .offset_bytes = 0,
                                .length_bytes = length_bytes,
                                .data = data,
                                .callback = store_result,
                                .user_data = &result};
  const keel_code code = keel_submit(volume, &request).code;
  if (code != KEEL_OK) return code;
  while (!result.is_complete) keel_wait(context, 1000000);
  return result.code;
}

int main(int argc, char** argv) {
  char buffer[4096] = {0};
  if (argc != 3 || strlen(argv[2]) >= sizeof(buffer)) {
    fprintf(stderr, "usage: write_and_read VOLUME TEXT, with TEXT shorter than 4096 bytes\n");
    return 2;
  }

  keel_error error = {KEEL_OK};
  keel_code code = KEEL_OK;
  keel_client* client = keel_create_client(NULL, &error);
  keel_context* context = client ? keel_create_context(client, NULL, &error) : NULL;
  keel_volume* volume = context ? keel_attach(context, argv[1], NULL, &error) : NULL;
  if (volume) {
    code = transfer_bytes(context, volume, KEEL_WRITE, argv[2], strlen(argv[2]));
    if (code == KEEL_OK) code = transfer_bytes(context, volume, KEEL_READ, buffer, strlen(argv[2]));
    if (code == KEEL_OK) puts(buffer);
    keel_detach(volume, &error);
  }
  keel_destroy_context(context);
  keel_destroy_client(client);

  if (code != KEEL_OK) fprintf(stderr, "I/O failed: %s\n", keel_get_code_name(code));
  if (error.code != KEEL_OK) fprintf(stderr, "%s\n", error.message);
  return code != KEEL_OK || error.code != KEEL_OK;
}
