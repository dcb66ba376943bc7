#include "common/config/files.h"

#include <gmock/gmock.h>

#include "common/config/client_config.h"
#include "keel/status.h"
#include "support/temporary_directory.h"

namespace keel::config {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class FilesTest : public testing::Test {
 protected:
  fs::path write_file(const char* name, std::string_view contents) const {
    fs::path path = directory_.get_path() / name;
    write_private_file(path, contents);
    return path;
  }

 private:
  test::TemporaryDirectory directory_;
};

TEST_F(FilesTest, WrittenFileIsReplacedAndPrivate) {
  write_file("file", "a longer first version");
  const fs::path path = write_file("file", "second");
  EXPECT_EQ(read_text_file(path), "second");
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(FilesTest, FileAboveTheLimitIsRejected) {
  const fs::path path = write_file("file", "");
  fs::resize_file(path, kTextFileBytesMax + 1);
  EXPECT_THAT([&] { read_text_file(path); }, ThrowsMessage<Error>(HasSubstr("16 MiB")));
}

TEST_F(FilesTest, SecretIsOneWordAndIsNeverQuoted) {
  EXPECT_EQ(read_secret_file(write_file("token", "\xEF\xBB\xBF secret\r\n\r\n")), "secret");
  EXPECT_THROW(read_secret_file(write_file("token", "\n")), Error);
  EXPECT_THAT([&] { read_secret_file(write_file("token", "hunter2 hunter2")); },
              ThrowsMessage<Error>(Not(HasSubstr("hunter2"))));
}

TEST_F(FilesTest, ClientConfigResolvesPathsAgainstItsDirectory) {
  const fs::path directory = write_file("token", "secret\n").parent_path();
  const ClientConfig config = load_client_config(write_file("client.toml", R"(
    controllers = ["http://a.example:7400/", "https://[::1]:7400"]
    token_file = "token"
    ping_timeout = "250ms"
    agent_socket = "agent.sock")"));
  EXPECT_THAT(config.controller_urls, ElementsAre("http://a.example:7400", "https://[::1]:7400"));
  EXPECT_EQ(config.token, "secret");
  EXPECT_EQ(config.ping_timeout, 250ms);
  EXPECT_EQ(config.agent_socket, directory / "agent.sock");
}

TEST_F(FilesTest, InvalidClientConfigIsRejected) {
  for (const char* text : {"token = 'a'\ncontrollers = []",
                           "token = 'a'\ncontrollers = 'http://a:1'\nping_timeout = '3s'",
                           "token = 'a'\ncontrollers = 'a:1'", "controllers = 'http://a:1'",
                           "token = 'a b'\ncontrollers = 'http://a:1'",
                           "token = 'a'\ntoken_file = 'b'\ncontrollers = 'http://a:1'"}) {
    EXPECT_THROW(load_client_config(write_file("client.toml", text)), Error) << text;
  }
}

}  // namespace
}  // namespace keel::config
