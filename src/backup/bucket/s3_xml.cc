#include "backup/bucket/s3_xml.h"

#include <expat.h>

#include <memory>

namespace keel::backup {
namespace {

struct ParserState {
  S3Document document;
  std::string text;  // Of the innermost element.
};

void start_element(void* user_data, const XML_Char* name, const XML_Char** /*attributes*/) {
  auto& state = *static_cast<ParserState*>(user_data);
  if (state.document.root_name.empty()) state.document.root_name = name;
  state.text.clear();
}

void add_text(void* user_data, const XML_Char* text, int length) {
  static_cast<ParserState*>(user_data)->text.append(text, length);
}

void end_element(void* user_data, const XML_Char* element_name) {
  auto& [document, text] = *static_cast<ParserState*>(user_data);
  const std::string_view name = element_name;
  if (name == "Key") document.keys.push_back(text);
  if (name == "IsTruncated") document.is_truncated = text == "true";
  if (name == "NextContinuationToken") document.continuation_token = text;
  if (name == "Code") document.error_code = text;
  text.clear();
}

}  // namespace

std::optional<S3Document> parse_s3_document(std::string_view text) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser{
      XML_ParserCreate(nullptr), XML_ParserFree};
  ParserState state;
  XML_SetUserData(parser.get(), &state);
  XML_SetElementHandler(parser.get(), start_element, end_element);
  XML_SetCharacterDataHandler(parser.get(), add_text);
  if (XML_Parse(parser.get(), text.data(), static_cast<int>(text.size()), XML_TRUE) !=
      XML_STATUS_OK)
    return std::nullopt;
  return std::move(state.document);
}

}  // namespace keel::backup
