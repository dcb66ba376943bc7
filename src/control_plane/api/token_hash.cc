#include "control_plane/api/token_hash.h"

#include <openssl/crypto.h>

namespace keel::api {

security::Sha256 read_token_hash(const config::Table& table, std::string_view key) {
  security::Sha256 hash{};
  std::size_t byte_count = 0;
  if (OPENSSL_hexstr2buf_ex(hash.data(), hash.size(), &byte_count, table.get_string(key).c_str(),
                            '\0') != 1 ||
      byte_count != hash.size()) {
    table.reject_value(key, "expected 64 hexadecimal digits");
  }
  return hash;
}

}  // namespace keel::api
