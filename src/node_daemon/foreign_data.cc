#include "node_daemon/foreign_data.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/geometry.h"
#include "keel/status.h"
#include "store/format.h"

namespace keel::node_daemon {
namespace {

// Covers partition tables and the superblocks of file systems and volume managers.
constexpr unsigned kInspectedBlockCount = 256;

}  // namespace

void reject_foreign_data(const std::filesystem::path& path) {
  std::error_code ignored;
  if (!is_regular_file(path, ignored) && !is_block_file(path, ignored)) return;
  std::ifstream file(path, std::ios::binary);
  bool is_blank = true;
  for (unsigned index = 0; index < kInspectedBlockCount && file; ++index) {
    std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)> words{};
    file.read(reinterpret_cast<char*>(words.data()), kBlockBytes);
    if (words[0] == store::kSuperblockMagic || words[0] == store::kLogMagic) return;
    is_blank &= std::ranges::all_of(words, [](std::uint64_t word) { return word == 0; });
  }
  if (is_blank) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{} holds data that is not a Keel store: correct the path or, to discard "
                          "the data, remove the file or zero the device's first 1 MiB",
                          path.native()));
}

}  // namespace keel::node_daemon
