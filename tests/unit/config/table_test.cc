#include "common/config/table.h"

#include <gmock/gmock.h>

#include "keel/status.h"

namespace keel::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Table parse_table(std::string_view text) { return Table::parse_text(text, "/etc/keel/test.toml"); }

auto throws_message(const std::string& text) { return ThrowsMessage<Error>(HasSubstr(text)); }

TEST(TableTest, ReadsAFileWithByteOrderMarkAndCrlf) {
  const Table table = parse_table("\xEF\xBB\xBFsize = '4 kb'\r\n\r\npath = 'a/b'  # note\r\n");
  EXPECT_EQ(table.get_size("size"), 4096U);
  EXPECT_EQ(table.get_path("path"), "/etc/keel/a/b");
  table.reject_unknown_keys();
}

TEST(TableTest, AbsentKeyTakesTheFallbackOrIsAnError) {
  const Table table = parse_table("");
  EXPECT_EQ(table.get_table("absent").get_duration("timeout", 5s), 5s);
  EXPECT_TRUE(table.get_tables("shard").empty());
  EXPECT_THAT([&] { table.get_string("name"); }, throws_message("name: this required key"));
}

std::string repeat_text(const std::string& text, unsigned count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

TEST(TableTest, DottedKeyHasAtMost16Parts) {
  EXPECT_TRUE(parse_table(repeat_text("a.", 15) + "a = 1.5").has_key("a"));
  for (const std::string& key : {repeat_text("a.", 16) + "a", repeat_text("a.", 1'000'000) + "a",
                                 repeat_text(R"("=\"" . '#\'.)", 100'000) + "a"}) {
    for (const std::string& line : {key + " = 1", "[" + key + "]", "[[" + key + "]]",
                                    R"(b = {c = """"d"""", )" + key + " = 1}"}) {
      EXPECT_THAT([&] { parse_table("# It's a comment.\n" + line); },
                  throws_message("test.toml:2: a dotted key exceeds the limit of 16 parts"));
    }
  }
}

TEST(TableTest, DotsInValuesAndCommentsHaveNoLimit) {
  const std::string dots(100, '.');
  for (const std::string& value : {"'" + dots + "'", R"("\")" + dots + '"', "'''\n'" + dots + "'''",
                                   "1 # " + dots, "[" + repeat_text("1.5, ", 100) + "]"})
    EXPECT_TRUE(parse_table("a = " + value).has_key("a"));
}

TEST(TableTest, DeepestDocumentFitsTheStack) {
  const std::string level = repeat_text("a.", 15) + "a = {";
  EXPECT_TRUE(parse_table(repeat_text(level, 255) + repeat_text("}", 255)).has_key("a"));
  EXPECT_THAT([&] { parse_table(repeat_text(level, 100'000)); }, throws_message("nested"));
}

TEST(TableTest, ErrorNamesFileLineAndKey) {
  const Table table = parse_table("[[shard]]\ncpu = 1\n[[shard]]\ncpu = 'one'\nsize = '1 XB'");
  const Table shard = table.get_tables("shard")[1];
  EXPECT_THAT([&] { shard.get_integer("cpu", 0, 9); },
              throws_message("/etc/keel/test.toml:4: shard[1].cpu: expected an integer"));
  EXPECT_THAT([&] { shard.get_size("size"); }, throws_message(":5: shard[1].size: invalid size"));
  EXPECT_THAT([] { parse_table("\nsize = 50GiB"); }, throws_message("test.toml:2:"));
}

TEST(TableTest, NumbersOutsideTheirRangeAreRejected) {
  const Table table = parse_table("negative = -1\nlarge = 11\nundefined = nan");
  EXPECT_THROW(table.get_integer("negative", 0, UINT64_MAX), Error);
  EXPECT_THROW(table.get_integer("large", 0, 10), Error);
  EXPECT_THROW(table.get_number("undefined", 0, 10), Error);
  EXPECT_THROW(table.get_size("negative"), Error);
  EXPECT_EQ(table.get_number("negative", -1, 1), -1);
}

TEST(TableTest, UnknownKeyOfANestedTableIsRejectedWithTheKnownOnes) {
  const Table table = parse_table("[[shard]]\ncup = 1");
  table.get_tables("shard")[0].get_integer("cpu", 0, 9, 0);
  EXPECT_THAT([&] { table.reject_unknown_keys(); },
              throws_message("shard[0].cup: unknown key; the keys of this table are: cpu"));
}

TEST(TableTest, ListMayBeASingleValue) {
  const Table table = parse_table("one = 3\nmixed = ['0-1', 5]\nurl = 'a'");
  EXPECT_THAT(table.get_cpu_list("one"), ElementsAre(3));
  EXPECT_THAT(table.get_cpu_list("mixed"), ElementsAre(0, 1, 5));
  EXPECT_THAT(table.get_strings("url"), ElementsAre("a"));
}

TEST(TableTest, WrongChoiceListsTheAlternatives) {
  const Table table = parse_table("media = 'ram'\nother = 'tape'");
  const auto get_media = [&](const char* key) {
    return table.get_choice<int>(key, {{"file", 1}, {"ram", 2}});
  };
  EXPECT_EQ(get_media("media"), 2);
  EXPECT_THAT([&] { get_media("other"); }, throws_message("\"tape\" is not one of: file, ram"));
}

}  // namespace
}  // namespace keel::config
