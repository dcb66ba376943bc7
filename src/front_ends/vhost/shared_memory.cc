#include "front_ends/vhost/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "common/reactor/thread.h"
#include "front_ends/vhost/input_check.h"

namespace keel::vhost {
namespace {

constexpr std::size_t kFileBytesMax = std::size_t{4} << 40;
// Bounds how long the kernel holds the lock of the address space, for which a core's mmap waits.
constexpr std::size_t kRemovalStepBytes = 16 << 20;

}  // namespace

reactor::FileDescriptor create_memory_file(const char* name, std::size_t size_bytes) {
  reactor::FileDescriptor file{memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    reactor::throw_system_error("create the memory file", name);
  }
  return file;
}

void check_memory_file(const reactor::FileDescriptor& file) {
  const int seals = fcntl(file.get(), F_GET_SEALS);
  check_input(seals >= 0 && (seals & F_SEAL_SHRINK) != 0,
              "the shared memory is not sealed against shrinking; give the guest a "
              "memory-backend-memfd with share=on");
}

Unmapper::Unmapper()
    : thread_(reactor::start_thread("unmapper", std::nullopt,
                                    [this] { reactor_.run_until_stopped(); })) {}

void Unmapper::start_removal(MutableBytes mapping) {
  reactor_.post([mapping] {
    for (std::size_t offset = 0; offset < mapping.size(); offset += kRemovalStepBytes) {
      madvise(&mapping[offset], std::min(kRemovalStepBytes, mapping.size() - offset),
              MADV_DONTNEED);
    }
    munmap(mapping.data(), mapping.size());
  });
}

Mapping::Mapping(const reactor::FileDescriptor& file, FileRange range, Unmapper* unmapper) {
  check_memory_file(file);
  struct stat status {};
  struct statfs file_system {};
  if (fstat(file.get(), &status) != 0 || fstatfs(file.get(), &file_system) != 0)
    reactor::throw_system_error("inspect", "shared memory");
  const std::size_t file_bytes = status.st_size;
  check_input(file_bytes <= kFileBytesMax, "the shared memory has {} bytes; expected at most {}",
              file_bytes, kFileBytesMax);
  check_input(is_within(range.offset_bytes, range.size_bytes, file_bytes),
              "{} bytes at offset {} exceed the shared memory of {} bytes", range.size_bytes,
              range.offset_bytes, file_bytes);

  // It maps the whole file, because the range need not be aligned to the file's page size.
  void* const start = mmap(nullptr, file_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) reactor::throw_system_error("map", "shared memory");
  madvise(start, file_bytes, MADV_DONTDUMP);
  const MutableBytes mapping{static_cast<std::byte*>(start), file_bytes};
  guard_.reset(new FaultGuard(mapping, file_system.f_bsize),
               [mapping, unmapper](FaultGuard* guard) {
                 delete guard;
                 if (unmapper != nullptr) return unmapper->start_removal(mapping);
                 munmap(mapping.data(), mapping.size());
               });
  bytes_ = mapping.subspan(range.offset_bytes, range.size_bytes);
}

}  // namespace keel::vhost
