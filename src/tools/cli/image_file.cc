#include "tools/cli/image_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <boost/endian/arithmetic.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "common/config/files.h"
#include "common/logging/progress.h"
#include "common/reactor/thread.h"
#include "keel/status.h"
#include "tools/dev/process.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;
using reactor::FileDescriptor;

constexpr Duration kProgressInterval = 100ms;

std::atomic<bool> is_stop_requested = false;

// The fields of a qcow2 header that make QEMU open another file or ask for a secret. Some of its
// releases open a data file even for `qemu-img info`.
struct Qcow2Header {
  static constexpr std::uint32_t kMagic = 0x514649fb;
  static constexpr std::uint64_t kDataFileFeature = 1 << 2;

  boost::endian::big_uint32_t magic;
  boost::endian::big_uint32_t version;
  boost::endian::big_uint64_t backing_file_offset;
  std::array<std::byte, 16> sizes;
  boost::endian::big_uint32_t crypt_method;
  std::array<std::byte, 36> table_locations;
  boost::endian::big_uint64_t incompatible_features;  // Since version 3.
};
static_assert(sizeof(Qcow2Header) == 80);

void check_self_contained(const Qcow2Header& header, const fs::path& path) {
  const auto refuse = [&](std::string_view reason) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} {}; if you trust it, `qemu-img convert` makes a plain copy that "
                            "can be imported",
                            path.native(), reason));
  };
  if (header.backing_file_offset != 0) refuse("has a backing file");
  if (header.crypt_method != 0) refuse("is encrypted");
  if (header.version >= 3 && (header.incompatible_features & Qcow2Header::kDataFileFeature) != 0)
    refuse("has an external data file");
}

// A child process reaches the same file under this name, whatever happens to its path.
std::string format_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.get());
}

struct Output {
  bool is_success = false;
  std::string text;  // Without the progress.
};

// With -p, qemu-img prints "    (12.34/100%)\r" at each step.
Output run_qemu_img(std::vector<std::string> arguments, std::string_view activity) {
  const FileDescriptor log{memfd_create("qemu-img", MFD_CLOEXEC)};
  if (!log.is_valid()) reactor::throw_system_error("run", "qemu-img");
  const std::string log_path = format_descriptor_path(log);
  arguments.insert(arguments.begin(), "qemu-img");
  const auto process = dev::Process::spawn({.arguments = std::move(arguments),
                                            .working_directory = "/",
                                            .log_file = log_path,
                                            .cpus = reactor::get_allowed_cpus()});
  logging::ProgressLine progress;
  while (!is_stop_requested && !process.wait_for_exit(kProgressInterval)) {
    const std::string text = config::read_text_file(log_path);
    const std::size_t end = text.rfind("/100%)");
    const std::size_t start = text.rfind('(', end) + 1;
    progress.show_text(end == std::string::npos
                           ? std::string{activity}
                           : fmt::format("{}: {}%", activity, text.substr(start, end - start)));
  }
  if (is_stop_requested) process.send_signal(SIGKILL);
  const bool is_success = process.wait_for_success();
  if (is_stop_requested) throw Error(StatusCode::kUnavailable, "interrupted by a signal");
  const std::string text = config::read_text_file(log_path);
  return {is_success, std::string{absl::StripAsciiWhitespace(text.substr(text.rfind('\r') + 1))}};
}

std::string require_success(Output output) {
  if (!output.is_success) throw Error(StatusCode::kInternal, output.text);
  return std::move(output.text);
}

}  // namespace

void defer_stop_signals() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_stop_requested = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

ImageFile::ImageFile(const fs::path& path, const std::optional<std::string>& format)
    : descriptor_(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  if (!descriptor_.is_valid()) reactor::throw_system_error("open", path.native());
  const std::string descriptor_path = format_descriptor_path(descriptor_);
  if (!fs::is_regular_file(descriptor_path) && !fs::is_block_file(descriptor_path)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is neither a regular file nor a block device", path.native()));
  }
  Qcow2Header header{};
  if (pread(descriptor_.get(), &header, sizeof(header), 0) < 0)
    reactor::throw_system_error("read", path.native());
  // QEMU's own detection would accept formats whose descriptors name other files.
  const std::string driver =
      format.value_or(header.magic == Qcow2Header::kMagic ? kQcow2Format : kRawFormat);
  nlohmann::json specification{{"driver", driver}, {"file", {{"filename", descriptor_path}}}};
  if (driver == kQcow2Format) {
    if (header.magic == Qcow2Header::kMagic) check_self_contained(header, path);
    specification["backing"] = nullptr;
  }
  specification_ = "json:" + specification.dump();
  const Output info = run_qemu_img({"info", "--output=json", specification_}, "reading the file");
  if (!info.is_success) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("cannot read {} as {}: {}", path.native(), driver, info.text));
  }
  size_bytes_ = nlohmann::json::parse(info.text).at("virtual-size");
}

void ImageFile::copy_to_export(const std::string& nbd_uri) const {
  require_success(run_qemu_img(
      {"convert", "-p", "-n", "-W", "--target-is-zero", "-O", kRawFormat, specification_, nbd_uri},
      "importing"));
}

bool is_export_empty(const std::string& nbd_uri) {
  Output output = run_qemu_img({"compare", "-f", kRawFormat, "-F", "null-co", nbd_uri,
                                R"(json:{"driver":"null-co","size":0})"},
                               "checking that the volume is empty");
  if (output.text.find("Content mismatch") != std::string::npos) return false;
  require_success(std::move(output));
  return true;
}

void copy_export_to_file(const std::string& nbd_uri, const fs::path& path,
                         const std::string& format, const std::function<void()>& check_source) {
  const fs::path directory_path = fs::absolute(path).parent_path();
  std::string partial_path = directory_path / ".keel-export-XXXXXX";
  const FileDescriptor file{mkostemp(partial_path.data(), O_CLOEXEC)};
  if (!file.is_valid()) reactor::throw_system_error("create", path.native());
  const absl::Cleanup remove_partial_file = [&] { unlink(partial_path.c_str()); };
  require_success(run_qemu_img(
      {"convert", "-p", "-f", kRawFormat, "-O", format, nbd_uri, partial_path}, "exporting"));
  check_source();
  if (fsync(file.get()) != 0) reactor::throw_system_error("write", path.native());
  fs::rename(partial_path, path);
  const FileDescriptor directory{open(directory_path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (fsync(directory.get()) != 0) reactor::throw_system_error("write", directory_path.native());
}

}  // namespace keel::cli
