#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace keel::backup {

// The parts that Keel uses of a ListBucketResult or of an Error.
struct S3Document {
  std::string root_name;
  std::vector<std::string> keys;
  bool is_truncated = false;
  std::string continuation_token;
  std::string error_code;
};

// Returns nothing unless `text` is well-formed XML.
std::optional<S3Document> parse_s3_document(std::string_view text);

}  // namespace keel::backup
