#include "tools/dev/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "common/config/files.h"
#include "common/reactor/thread.h"
#include "keel/status.h"
#include "support/temporary_directory.h"

namespace keel::dev {
namespace {

class ProcessTest : public testing::Test {
 protected:
  Process spawn_process(std::vector<std::string> arguments) const {
    return Process::spawn({std::move(arguments), directory.get_path(), log_file, {cpu}});
  }

  const test::TemporaryDirectory directory;
  const std::filesystem::path log_file = directory.get_path() / "log";
  const std::filesystem::path pid_file = directory.get_path() / "pid";
  const unsigned cpu = reactor::get_allowed_cpus().back();
};

TEST_F(ProcessTest, IsFoundUntilItExitsEvenIfNobodyReapsIt) {
  EXPECT_FALSE(Process::find(pid_file));
  const Process process = spawn_process({"sleep", "600"});
  process.save_pid_file(pid_file);
  EXPECT_TRUE(Process::find(pid_file));

  process.send_signal(SIGKILL);
  ASSERT_TRUE(process.wait_for_exit(60s));
  EXPECT_FALSE(Process::find(pid_file));
  EXPECT_FALSE(process.wait_for_success());
}

TEST_F(ProcessTest, InheritsNoDescriptorAndOnlyItsCpus) {
  const reactor::FileDescriptor inheritable{fcntl(STDERR_FILENO, F_DUPFD, 77)};
  ASSERT_EQ(inheritable.get(), 77);
  const std::vector<unsigned> caller_cpus = reactor::get_allowed_cpus();

  EXPECT_TRUE(spawn_process({"sh", "-c", "cat /proc/$$/status && test ! -e /proc/$$/fd/77"})
                  .wait_for_success());

  EXPECT_THAT(config::read_text_file(log_file),
              testing::HasSubstr("Cpus_allowed_list:\t" + std::to_string(cpu) + "\n"));
  EXPECT_EQ(reactor::get_allowed_cpus(), caller_cpus);
}

TEST_F(ProcessTest, MissingProgramIsNamed) {
  EXPECT_THAT([this] { spawn_process({"keel-absent-program"}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("keel-absent-program")));
}

}  // namespace
}  // namespace keel::dev
