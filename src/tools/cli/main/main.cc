#include "tools/cli/commands.h"

int main(int argument_count, char** arguments) {
  return keel::cli::run_command_line(argument_count, arguments);
}
