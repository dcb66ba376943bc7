#include "common/config/files.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "keel/status.h"

namespace keel::config {
namespace {

template <typename Result>
Result check_call(Result result, std::string_view operation, const std::filesystem::path& path) {
  if (result >= 0) return result;
  const int error_number = errno;
  throw Error(error_number == ENOENT ? StatusCode::kNotFound : StatusCode::kInvalidArgument,
              fmt::format("cannot {} {}: {}", operation, path.string(),
                          std::generic_category().message(error_number)));
}

void sync_directory(const std::filesystem::path& path) {
  const int descriptor = check_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  check_call(fsync(descriptor), "sync", path);
}

void write_and_sync(int descriptor, const std::filesystem::path& path, std::string_view contents) {
  while (!contents.empty()) {
    contents.remove_prefix(
        check_call(write(descriptor, contents.data(), contents.size()), "write", path));
  }
  check_call(fsync(descriptor), "sync", path);
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) {
  const int descriptor = check_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "read", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  std::string contents;
  std::array<char, 4096> buffer{};
  while (const ssize_t byte_count =
             check_call(read(descriptor, buffer.data(), buffer.size()), "read", path)) {
    contents.append(buffer.data(), byte_count);
    if (contents.size() > kTextFileBytesMax) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("cannot read {}: it exceeds the limit of {} MiB", path.string(),
                              kTextFileBytesMax >> 20));
    }
  }
  return std::string{absl::StripPrefix(contents, "\xEF\xBB\xBF")};
}

bool is_valid_secret(std::string_view secret) {
  return !secret.empty() && std::ranges::all_of(secret, absl::ascii_isgraph);
}

std::string read_secret_file(const std::filesystem::path& path) {
  std::string secret{absl::StripAsciiWhitespace(read_text_file(path))};
  if (!is_valid_secret(secret)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} must hold one word of printable ASCII; generate one with "
                            "`openssl rand -hex 32`",
                            path.string()));
  }
  return secret;
}

void write_private_file(const std::filesystem::path& path, std::string_view contents) {
  write_private_file(path, [contents](const PartWriter& write_part) { write_part(contents); });
}

void write_private_file(const std::filesystem::path& path,
                        const std::function<void(const PartWriter&)>& write_parts) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = check_call(mkostemp(temporary_path.data(), O_CLOEXEC), "write", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  absl::Cleanup remove_file = [&temporary_path] { unlink(temporary_path.c_str()); };
  write_parts(std::bind_front(write_and_sync, descriptor, path));
  check_call(rename(temporary_path.c_str(), path.c_str()), "replace", path);
  std::move(remove_file).Cancel();
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void append_to_file(const std::filesystem::path& path, std::string_view contents) {
  const int descriptor =
      check_call(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), "write", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  write_and_sync(descriptor, path, contents);
}

}  // namespace keel::config
