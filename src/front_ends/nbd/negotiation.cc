#include "front_ends/nbd/negotiation.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>

#include "common/base/geometry.h"

namespace keel::nbd {
namespace {

constexpr std::string_view kUnexpectedData = "the option takes no data";
constexpr std::string_view kInconsistentLengths = "the option's length fields are inconsistent";
constexpr std::string_view kUnknownExport =
    "this socket has no export with that name; use the empty default name";

constexpr std::array<std::string_view, 3> kWildcardPrefixes{
    "base:", "qemu:", kDirtyBitmapContextPrefix};

Bytes get_text_bytes(std::string_view text) { return std::as_bytes(std::span{text}); }

std::string_view get_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Removes a 32-bit length and that many bytes from the front of `bytes`.
std::optional<std::string_view> take_string(Bytes& bytes) {
  const auto length = take_object<BigEndian32>(bytes);
  if (!length || *length > bytes.size()) return std::nullopt;
  const std::string_view text = get_text(bytes.first(*length));
  bytes = bytes.subspan(*length);
  return text;
}

// Returns the sorted queries of a metadata context option, or nothing if they are malformed.
std::optional<std::vector<std::string_view>> parse_queries(Bytes data) {
  const auto query_count = take_object<BigEndian32>(data);
  if (!query_count) return std::nullopt;
  std::vector<std::string_view> queries;
  while (queries.size() < *query_count) {
    const auto query = take_string(data);
    if (!query) return std::nullopt;
    queries.push_back(*query);
  }
  if (!data.empty()) return std::nullopt;
  std::ranges::sort(queries);
  return queries;
}

// No query at all, and a prefix that ends with a colon, are wildcards.
bool is_requested(std::string_view name, std::span<const std::string_view> queries,
                  bool allows_wildcards) {
  if (std::ranges::binary_search(queries, name)) return true;
  if (!allows_wildcards) return false;
  for (const std::string_view prefix : kWildcardPrefixes) {
    if (name.starts_with(prefix) && std::ranges::binary_search(queries, prefix)) return true;
  }
  return queries.empty();
}

struct MetaContext {
  std::uint32_t id = 0;
  std::string name;
};

std::vector<MetaContext> list_contexts(const exports::Volume& volume) {
  std::vector<MetaContext> contexts{{kAllocationContextId, std::string{kAllocationContextName}}};
  for (const Snapshot& snapshot : volume.get_base_snapshots()) {
    contexts.push_back({snapshot.id, std::string{kDirtyBitmapContextPrefix} + snapshot.name});
  }
  return contexts;
}

}  // namespace

Negotiation::Negotiation(std::string_view export_name, const exports::Volume& volume,
                         bool is_read_only)
    : export_name_(export_name),
      volume_(volume),
      extensions_{is_read_only || volume.is_read_only()} {
  append_output(get_object_bytes(Greeting{}));
}

bool Negotiation::consume_message(Bytes& input) {
  if (bytes_to_skip_ > 0) {
    const std::size_t byte_count = std::min(bytes_to_skip_, input.size());
    input = input.subspan(byte_count);
    bytes_to_skip_ -= byte_count;
    if (bytes_to_skip_ > 0) return false;
    send_error(OptionReply::kErrorTooBig, "the option's data exceeds 16 KiB");
    return true;
  }
  return state_ == State::kExpectingFlags ? consume_flags(input) : consume_option(input);
}

std::vector<std::byte> Negotiation::take_output() { return std::exchange(output_, {}); }

bool Negotiation::consume_flags(Bytes& input) {
  const auto flags = take_object<BigEndian32>(input);
  if (!flags) return false;
  const bool has_unknown_flag = (*flags & ~std::uint32_t{Greeting{}.flags}) != 0;
  is_padding_omitted_ = (*flags & kHandshakeNoZeroes) != 0;
  state_ = has_unknown_flag ? State::kEnded : State::kExpectingOption;
  return true;
}

bool Negotiation::consume_option(Bytes& input) {
  Bytes remainder = input;
  const auto header = take_object<OptionHeader>(remainder);
  if (!header) return false;
  option_ = Option{header->option.value()};
  const bool is_too_big = header->length_bytes > kOptionBytesMax;
  // Option::kExportName has no error reply.
  if (header->magic != kOptionMagic || (is_too_big && option_ == Option::kExportName)) {
    state_ = State::kEnded;
    return true;
  }
  // Even a failed selection replaces the previous one.
  if (option_ == Option::kSetMetaContext) extensions_.context_ids.clear();
  if (is_too_big) {
    bytes_to_skip_ = header->length_bytes;
    input = remainder;
    return true;
  }
  if (remainder.size() < header->length_bytes) return false;
  input = remainder.subspan(header->length_bytes);
  handle_option(remainder.first(header->length_bytes));
  return true;
}

void Negotiation::handle_option(Bytes data) {
  switch (option_) {
    case Option::kExportName:
      return handle_export_name(data);
    case Option::kAbort:
      state_ = State::kEnded;
      return send_reply(OptionReply::kAck);
    case Option::kList:
      return handle_list(data);
    case Option::kInfo:
    case Option::kGo:
      return handle_info(data);
    case Option::kStructuredReply:
    case Option::kExtendedHeaders:
      return handle_reply_format(data);
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      return handle_meta_context(data);
    case Option::kRelayed:
      is_relayed_ = true;
      return send_reply(OptionReply::kAck);
  }
  send_error(OptionReply::kErrorUnsupported, "the option is not supported");
}

void Negotiation::handle_export_name(Bytes data) {
  if (!is_export_name(get_text(data))) {
    state_ = State::kEnded;
    return;
  }
  append_output(get_object_bytes(describe_export()));
  if (!is_padding_omitted_) output_.resize(output_.size() + kExportPaddingBytes);
  state_ = State::kSucceeded;
}

void Negotiation::handle_list(Bytes data) {
  if (!data.empty()) return send_error(OptionReply::kErrorInvalid, kUnexpectedData);
  const BigEndian32 name_bytes = export_name_.size();
  send_reply(OptionReply::kServer, {get_object_bytes(name_bytes), get_text_bytes(export_name_)});
  send_reply(OptionReply::kAck);
}

void Negotiation::handle_info(Bytes data) {
  const auto name = take_string(data);
  const auto request_count = take_object<BigEndian16>(data);
  if (!name || !request_count || data.size() != *request_count * sizeof(BigEndian16)) {
    return send_error(OptionReply::kErrorInvalid, kInconsistentLengths);
  }
  if (!is_export_name(*name)) return send_error(OptionReply::kErrorUnknown, kUnknownExport);

  // A server may send information that was not requested, so the requests need no inspection.
  const auto send_info = [this](BigEndian16 type, Bytes payload) {
    send_reply(OptionReply::kInfo, {get_object_bytes(type), payload});
  };
  send_info(kInfoExport, get_object_bytes(describe_export()));
  send_info(kInfoName, get_text_bytes(export_name_));
  send_info(kInfoBlockSize, get_object_bytes(BlockSizes{1, kBlockBytes, kTransferBytesMax}));
  send_reply(OptionReply::kAck);
  if (option_ == Option::kGo) state_ = State::kSucceeded;
}

void Negotiation::handle_reply_format(Bytes data) {
  if (!data.empty()) return send_error(OptionReply::kErrorInvalid, kUnexpectedData);
  if (option_ == Option::kStructuredReply && extensions_.has_extended_headers)
    return send_error(OptionReply::kErrorExtendedHeaders, "extended headers are already in use");
  extensions_.has_structured_replies = true;
  extensions_.has_extended_headers = option_ == Option::kExtendedHeaders;
  send_reply(OptionReply::kAck);
}

void Negotiation::handle_meta_context(Bytes data) {
  const bool is_listing = option_ == Option::kListMetaContext;
  if (!is_listing && !extensions_.has_structured_replies) {
    return send_error(OptionReply::kErrorInvalid, "negotiate structured replies first");
  }
  const auto name = take_string(data);
  const auto queries = parse_queries(data);
  if (!name || !queries) return send_error(OptionReply::kErrorInvalid, kInconsistentLengths);
  if (!is_export_name(*name)) return send_error(OptionReply::kErrorUnknown, kUnknownExport);
  std::vector<MetaContext> contexts = list_contexts(volume_);
  std::erase_if(contexts, [&](const MetaContext& context) {
    return !is_requested(context.name, *queries, is_listing);
  });
  if (!is_listing && contexts.size() > kSelectedContextCountMax) {
    return send_error(OptionReply::kErrorTooBig, "select at most 8 metadata contexts");
  }
  for (const MetaContext& context : contexts) {
    const BigEndian32 context_id = is_listing ? 0 : context.id;
    send_reply(OptionReply::kMetaContext,
               {get_object_bytes(context_id), get_text_bytes(context.name)});
    if (!is_listing) extensions_.context_ids.push_back(context.id);
  }
  send_reply(OptionReply::kAck);
}

ExportDescription Negotiation::describe_export() const {
  std::uint16_t flags = kExportHasFlags | kExportSendFlush | kExportSendFua | kExportSendCache;
  if (!is_relayed_ || extensions_.is_read_only) flags |= kExportCanMultiConn;
  flags |= extensions_.is_read_only
               ? kExportReadOnly
               : kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero;
  if (extensions_.has_structured_replies) flags |= kExportSendDontFragment;
  return {volume_.get_size_bytes(), flags};
}

void Negotiation::append_output(Bytes bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

void Negotiation::send_reply(OptionReply type, std::initializer_list<Bytes> parts) {
  OptionReplyHeader header{.option = static_cast<std::uint32_t>(option_),
                           .type = static_cast<std::uint32_t>(type)};
  for (const Bytes part : parts) header.length_bytes += part.size();
  append_output(get_object_bytes(header));
  for (const Bytes part : parts) append_output(part);
}

void Negotiation::send_error(OptionReply type, std::string_view message) {
  send_reply(type, {get_text_bytes(message)});
}

}  // namespace keel::nbd
