// Feeds each parser of what an S3 server returns. Whatever decodes must encode to the same bytes.

#include <algorithm>

#include "backup/bucket/payloads.h"
#include "backup/bucket/s3_xml.h"
#include "common/base/assert.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

void check_round_trip(Bytes payload, Object (*transcode)(Object)) try {
  Object object = Object::allocate_payload(payload.size());
  std::ranges::copy(payload, object.get_payload().begin());
  KEEL_ASSERT(transcode(object).bytes == object.bytes);
} catch (const Error& error) {
  KEEL_ASSERT(error.get_code() == StatusCode::kCorrupt);
}

Object transcode_pack(Object object) {
  Pack pack = decode_pack(std::move(object));
  Pack copy = allocate_pack(pack.ranges);
  std::ranges::copy(pack.get_data(), copy.get_data().begin());
  return copy.object;
}

Object transcode_index(Object object) { return encode_index(decode_index(object.get_payload())); }

Object transcode_checkpoint(Object object) {
  return encode_checkpoint(decode_checkpoint(object.get_payload()));
}

}  // namespace
}  // namespace keel::backup

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keel::backup;
  parse_s3_document({reinterpret_cast<const char*>(data), size});
  for (const auto transcode : {transcode_pack, transcode_index, transcode_checkpoint})
    check_round_trip(std::as_bytes(std::span{data, size}), transcode);
  return 0;
}
