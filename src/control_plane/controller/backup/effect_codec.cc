#include "control_plane/controller/backup/effect_codec.h"

#include "control_plane/controller/database/effect_fields.h"
#include "control_plane/controller/database/record_codec.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

struct EncodedRecord {
  std::string key;
  std::string value;  // As in etcd, in Base64.
};

struct EffectLine {
  std::string time;
  Effects effects;
  std::vector<EncodedRecord> records;      // Each VolumeEffect::record.
  std::optional<std::string> database_id;  // As in a request's line.
};

}  // namespace
}  // namespace keel::controller

namespace keel::api {

KEEL_JSON_FIELDS(controller::VolumeEffect, state, is_deleted);
KEEL_JSON_FIELDS(controller::Effects, previous_revision, revision, volumes, revoked_tokens,
                 cluster_key_id, generations, base_revision, backup_revision, drains,
                 preceding_revision, controller_names);
KEEL_JSON_FIELDS(controller::EncodedRecord, key, value);
KEEL_JSON_FIELDS(controller::EffectLine, time, effects, records, database_id);
template <>
inline constexpr bool kHasLongList<controller::Effects> = true;
template <>
inline constexpr bool kHasLongList<controller::EffectLine> = true;

}  // namespace keel::api

namespace keel::controller {

std::string encode_effects(Effects effects, absl::Time time) {
  EffectLine line{absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone())};
  if (!effects.database_id.empty()) line.database_id = effects.database_id;
  for (const VolumeEffect& effect : effects.volumes) {
    if (!effect.record) continue;
    line.records.push_back({get_record_key(*effect.record),
                            absl::Base64Escape(encode_record(*effect.record).value())});
  }
  line.effects = std::move(effects);
  return api::encode_json(line);
}

Effects decode_effects(std::string_view line) {
  auto decoded = api::decode_json<EffectLine>(line);
  std::map<VolumeId, std::shared_ptr<const VolumeRecord>> volumes;
  for (const auto& [key, encoded_value] : decoded.records) {
    std::string value;
    absl::Base64Unescape(encoded_value, &value);
    const Record record = decode_record(key, value);
    const auto* volume = std::get_if<VolumeRecord>(&record);
    if (volume == nullptr)
      throw Error(StatusCode::kInvalidArgument, fmt::format("\"{}\" is no volume's key", key));
    volumes[volume->volume_id] = std::make_shared<VolumeRecord>(*volume);
  }
  for (VolumeEffect& effect : decoded.effects.volumes)
    effect.record = volumes[effect.state.volume_id];
  decoded.effects.database_id = decoded.database_id.value_or("");
  return std::move(decoded.effects);
}

}  // namespace keel::controller
