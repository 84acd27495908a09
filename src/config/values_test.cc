#include "config/values.h"

#include <gtest/gtest.h>

namespace arenafs {
namespace {

TEST(ValuesTest, ParsesSizes) {
  const std::pair<const char*, uint64_t> cases[] = {
      {"4096", 4096},
      {"512B", 512},
      {"8G", 8 * kGiB},
      {"8g", 8 * kGiB},
      {"8Gi", 8 * kGiB},
      {" 8 GiB ", 8 * kGiB},
      {"8 GB", 8'000'000'000},
      {"1.1kB", 1100},
      {"1.5T", 1536 * kGiB},
      {"4P", uint64_t{1} << 52},
      {"9007199254740993", 9007199254740993}};
  for (const auto& [text, expected] : cases) {
    EXPECT_EQ(parse_size(text).get_value(), expected) << text;
    EXPECT_EQ(parse_size(format_size(expected)).get_value(), expected) << text;
  }
}

TEST(ValuesTest, RejectsInvalidSizes) {
  for (const char* text : {"", "G", "-1G", "1,5G", "1.5", "8GG", "8 X", "1e9",
                           "0x10", "inf", "99999999999999999999", "5000P"}) {
    EXPECT_TRUE(parse_size(text).has_error()) << text;
  }
  EXPECT_TRUE(parse_size(std::string(1'000'000, '1')).has_error());
}

TEST(ValuesTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("500ms").get_value(), 500ms);
  EXPECT_EQ(parse_duration("1.5 s").get_value(), 1500ms);
  EXPECT_EQ(parse_duration("1m30s").get_value(), 90s);
  for (const char* text : {"", "5", "0", "-1s", "inf", "25h", "1,5s", "2x"}) {
    EXPECT_TRUE(parse_duration(text).has_error()) << text;
  }
}

TEST(ValuesTest, ParsesAddresses) {
  EXPECT_EQ(parse_address("Meta-1.example:7400").get_value().host,
            "meta-1.example");
  EXPECT_EQ(parse_address("[::1]:65535").get_value().port, 65535);
  for (const char* text : {"", "host", "host:", ":1", "host:0", "host:65536",
                           "::1:80", "tcp://host:80", "a b:80"}) {
    EXPECT_TRUE(parse_address(text).has_error()) << text;
  }
}

TEST(ValuesTest, RejectsNamesThatAreUnsafeAsFileNames) {
  EXPECT_FALSE(validate_name("render-01.example_A").has_error());
  for (const char* name : {"", "..", "a/b", "-a", "a b", "a\n", "cluster"}) {
    EXPECT_TRUE(validate_name(name).has_error()) << name;
  }
}

}  // namespace
}  // namespace arenafs
