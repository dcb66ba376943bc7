# shellcheck shell=bash
# Sourced by the scripts. Changes to the repository's root and sets build_directory.
#
#   KEEL_SANITIZERS  A value of -fsanitize. Each value has a build directory of its own.
#   KEEL_JOBS        The number of parallel jobs. By default it fits the CPUs and the memory.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

sanitizers=${KEEL_SANITIZERS:-}
build_directory=build${sanitizers:+-${sanitizers//,/-}}
# Lets scripts/build-package reuse objects that were compiled in another directory.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1
# Without this, ccache skips the files that use precompiled headers.
[[ -z $sanitizers ]] || export CCACHE_SLOPPINESS=pch_defines,time_macros

# Prints the job count. A compiler or clang-tidy process takes up to 1.5 GiB.
get_job_count() {
  local memory_mib cgroup_limit_bytes cpu_count job_count
  memory_mib=$(awk '/^MemAvailable:/ {print int($2 / 1024)}' /proc/meminfo)
  cgroup_limit_bytes=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
  if [[ $cgroup_limit_bytes != max ]] && ((cgroup_limit_bytes >> 20 < memory_mib)); then
    memory_mib=$((cgroup_limit_bytes >> 20))
  fi
  cpu_count=$(nproc)
  job_count=$((memory_mib / 1536 < cpu_count ? memory_mib / 1536 : cpu_count))
  echo "${KEEL_JOBS:-$((job_count > 1 ? job_count : 1))}"
}

# The arguments are passed to CMake.
# shellcheck disable=SC2120
configure_build() {
  cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING -DKEEL_SANITIZERS="$sanitizers" \
    -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold "$@"
}

# Replaces the directory $1 with a copy of the repository's files.
copy_source_tree() {
  rm -rf "$1"
  mkdir -p "$1"
  # tar fails if a directory changes while it reads it, as linters and tests do with their caches.
  find . \( -path './build*' -o -path ./.git -o -name '.*cache' -o -name __pycache__ \) -prune \
    -o ! -type d -print0 |
    tar --create --null --files-from=- | tar --extract --directory "$1"
}
