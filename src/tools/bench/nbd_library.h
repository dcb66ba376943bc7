#pragma once

#include <libnbd.h>

namespace keel::bench {

// Throws Error if libnbd or its function `name` is missing.
void* load_nbd_function(const char* name);

// NOLINTBEGIN(bugprone-macro-parentheses): `name` is a declarator.
#define KEEL_NBD_FUNCTION(name) \
  decltype(&nbd_##name) name =  \
      reinterpret_cast<decltype(&nbd_##name)>(load_nbd_function("nbd_" #name))
// NOLINTEND(bugprone-macro-parentheses)

// The functions of libnbd, which is loaded on first use. Linking it would add 15 libraries, a
// quarter of the start time, to every `keel` command. See journal/snapshot-control.md.
struct NbdLibrary {
  KEEL_NBD_FUNCTION(add_meta_context);
  KEEL_NBD_FUNCTION(aio_block_status);
  KEEL_NBD_FUNCTION(aio_flush);
  KEEL_NBD_FUNCTION(aio_get_direction);
  KEEL_NBD_FUNCTION(aio_get_fd);
  KEEL_NBD_FUNCTION(aio_is_ready);
  KEEL_NBD_FUNCTION(aio_notify_read);
  KEEL_NBD_FUNCTION(aio_notify_write);
  KEEL_NBD_FUNCTION(aio_pread);
  KEEL_NBD_FUNCTION(aio_pwrite);
  KEEL_NBD_FUNCTION(aio_zero);
  KEEL_NBD_FUNCTION(can_fua);
  KEEL_NBD_FUNCTION(close);
  KEEL_NBD_FUNCTION(connect_uri);
  KEEL_NBD_FUNCTION(create);
  KEEL_NBD_FUNCTION(get_error);
  KEEL_NBD_FUNCTION(get_size);
  KEEL_NBD_FUNCTION(set_pread_initialize);
};

#undef KEEL_NBD_FUNCTION

const NbdLibrary& load_nbd_library();

}  // namespace keel::bench
