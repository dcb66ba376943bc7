#include "tools/cli/output.h"

#include <gtest/gtest.h>

namespace keel::cli {
namespace {

TEST(OutputTest, TableAlignsByTerminalColumns) {
  EXPECT_EQ(format_table({{"NAME", "SIZE"}, {"données", "1"}, {"数据", "2"}, {"{}"}}),
            "NAME     SIZE\n"
            "données  1\n"
            "数据     2\n"
            "{}\n");
}

TEST(OutputTest, CountHasThousandsSeparators) {
  EXPECT_EQ(format_count(999), "999");
  EXPECT_EQ(format_count(10'000'000), "10,000,000");
}

}  // namespace
}  // namespace keel::cli
