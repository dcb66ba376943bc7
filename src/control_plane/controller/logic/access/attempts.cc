#include "control_plane/controller/logic/access/attempts.h"

#include "common/base/checksum.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// Bounds a tenant's tombstones. Two concurrent commands on one key cost a further repetition.
constexpr std::uint32_t kTombstoneKeyCount = 1024;

// Returns the number in the command's own tombstone, if the key has that.
std::optional<std::uint32_t> find_latest_number(const ClusterState& state, const Attempt& attempt) {
  const TombstoneRecord* tombstone = state.find_tombstone(attempt.tombstone_key);
  if (tombstone == nullptr || tombstone->command_id != attempt.command_id) return std::nullopt;
  return tombstone->attempt_number;
}

}  // namespace

std::string get_tombstone_key(const api::TokenInfo& token, std::string_view command_id) {
  const bool is_admin = std::ranges::count(token.roles, api::Role::kAdmin) > 0;
  const std::string scope = token.tenant ? "tenants/" + qualify_name(*token.tenant, "")
                                         : (is_admin ? "admins/" : "hosts/");
  return fmt::format("{}{}{}", kTombstoneKeyPrefix, scope,
                     compute_checksum(std::as_bytes(std::span{command_id})) % kTombstoneKeyCount);
}

void check_attempt(const ClusterState& state, const Attempt& attempt) {
  const std::optional<std::uint32_t> latest_number = find_latest_number(state, attempt);
  if (latest_number ? *latest_number <= attempt.number
                    : state.get_key_revision(attempt.tombstone_key) <= attempt.start_revision) {
    return;
  }
  throw Error(StatusCode::kUnavailable,
              fmt::format("attempt {} of command {} has ended, because a later attempt may have "
                          "started",
                          attempt.number, attempt.command_id));
}

void add_attempt_condition(const ClusterState& state, const Attempt& attempt,
                           Transaction& transaction) {
  check_attempt(state, attempt);
  transaction.push_back({.key = attempt.tombstone_key,
                         .expected_revision = state.get_key_revision(attempt.tombstone_key),
                         .is_condition = true});
}

Transaction plan_tombstone(const ClusterState& state, const Attempt& attempt) {
  check_attempt(state, attempt);
  if (find_latest_number(state, attempt) == attempt.number) return {};
  return {
      state.make_write(attempt.tombstone_key, TombstoneRecord{attempt.command_id, attempt.number})};
}

}  // namespace keel::controller
