#include "tools/bench/nbd_library.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include "keel/status.h"

namespace keel::bench {

void* load_nbd_function(const char* name) {
  void* const library = dlopen("libnbd.so.0", RTLD_NOW);
  if (void* const function = library != nullptr ? dlsym(library, name) : nullptr) return function;
  throw Error(StatusCode::kUnavailable, fmt::format("--interface=nbd needs libnbd: {}", dlerror()));
}

const NbdLibrary& load_nbd_library() {
  static const NbdLibrary library;
  return library;
}

}  // namespace keel::bench
