#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/stringize.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <cstring>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "common/base/endpoint.h"
#include "common/base/ids.h"
#include "common/model/quorum.h"
#include "control_plane/api/json.h"
#include "control_plane/api/json_arena.h"
#include "control_plane/api/json_schema.h"
#include "data_plane/wire/snapshot_barrier.h"

// Derives a struct's JSON encoder, decoder and schema from one list of its fields. Unlike
// nlohmann's own macros, it checks integer ranges, supports optional fields, and names the field in
// errors. It is slow to compile: include it only where encode_json and decode_json are
// instantiated.

#define KEEL_JSON_VISIT_FIELD(unused, object, field) \
  visitor(BOOST_PP_STRINGIZE(field), (object).field);

// Use these macros in namespace keel::api.
#define KEEL_JSON_FIELDS(Type, ...)                                                               \
  template <>                                                                                     \
  struct JsonFields<Type> {                                                                       \
    static constexpr char kTypeName[] = #Type;                                                    \
    static void visit(auto& object, auto&& visitor) {                                             \
      BOOST_PP_SEQ_FOR_EACH(KEEL_JSON_VISIT_FIELD, object, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)) \
    }                                                                                             \
  }

// The enumerators must count from zero.
#define KEEL_JSON_ENUMERATORS(Type, ...)                                           \
  template <>                                                                      \
  struct JsonEnumerators<Type> {                                                   \
    static constexpr auto kNames = std::to_array<std::string_view>({__VA_ARGS__}); \
  }

#define KEEL_JSON_INSTANTIATE(Type)                   \
  template Json describe_json<Type>(Json&);           \
  template std::string encode_json(const Type&, int); \
  template Type decode_json(std::string_view)

namespace keel::api {

using Json = nlohmann::json;

template <typename T>
struct JsonFields;
template <typename T>
struct JsonEnumerators;

// Unknown keys are ignored, so that versions can differ, except where they are likely to be typos.
template <typename T>
inline constexpr bool kRejectsUnknownKeys = false;

// Set it for a type that can contain a long list. Its text then has one document for each field.
template <typename T>
inline constexpr bool kHasLongList = false;
template <typename T>
inline constexpr bool kHasLongList<std::optional<T>> = kHasLongList<T>;

// The position of a value in a document, as a chain of stack frames.
struct JsonPath {
  const JsonPath* parent = nullptr;
  std::string_view key;

  // Throws Error with kInvalidArgument.
  [[noreturn]] void reject_value(std::string_view expectation) const;
};

JsonArena::Value parse_json(std::string_view text);
std::string read_hexadecimal(std::string_view text, const JsonPath& path, std::size_t byte_count);
std::uint64_t read_identifier(std::string_view text, const JsonPath& path);
Endpoint read_endpoint(std::string_view text, const JsonPath& path);

std::uint64_t read_integer(const auto& json, const JsonPath& path, std::uint64_t maximum) {
  if (!json.is_number_unsigned() || json.template get<std::uint64_t>() > maximum)
    path.reject_value(fmt::format("an integer from 0 to {}", maximum));
  return json.template get<std::uint64_t>();
}

std::string_view read_string(const auto& json, const JsonPath& path) {
  if (!json.is_string()) path.reject_value("a string");
  return json.template get_ref<const JsonArena::String&>();
}

// Values that use all 64 bits are strings, because many JSON readers round numbers above 2^53.
template <typename T>
concept Identifier = std::same_as<T, VolumeId> || std::same_as<T, StoreId> ||
    std::same_as<T, MemberId> || std::same_as<T, Sequence> || std::same_as<T, SnapshotGroupId>;
template <typename T>
concept NamedEnumeration = requires {
  JsonEnumerators<T>::kNames;
};
template <typename T>
concept Optional = requires(T value) {
  value.has_value();
};
template <typename T>
concept Vector = !std::same_as<T, std::string> && requires(T value) {
  value.resize(0);
};
template <typename T>
concept Array = std::same_as<T, std::array<typename T::value_type, std::tuple_size<T>::value>>;
template <typename T>
concept ByteArray = Array<T> && std::same_as<typename T::value_type, std::uint8_t>;

// With kPositional, which is for storage, a struct is an array of its fields in the order of
// KEEL_JSON_FIELDS, and an identifier is an integer. The fields that a shorter array lacks keep
// their defaults, so a new field goes at the end. Absent fields at the end are omitted, so an
// earlier release reads the struct until such a field has a value.
enum class Layout : std::uint8_t { kNamed, kPositional };

template <Layout kLayout = Layout::kNamed, typename T>
JsonArena::Value write_value(const T& value) {
  using Value = JsonArena::Value;
  if constexpr (std::is_integral_v<T> || std::same_as<T, std::string>) {
    return value;
  } else if constexpr (Identifier<T> && kLayout == Layout::kNamed) {
    return fmt::format("{:016x}", to_integer(value));
  } else if constexpr (NamedEnumeration<T>) {
    return JsonEnumerators<T>::kNames.at(to_integer(value));
  } else if constexpr (std::is_enum_v<T>) {
    return to_integer(value);
  } else if constexpr (std::same_as<T, SlotSet>) {
    return value.get_mask();
  } else if constexpr (std::same_as<T, Endpoint>) {
    return value == Endpoint{} ? std::string{} : keel::to_string(value);
  } else if constexpr (ByteArray<T>) {
    return absl::BytesToHexString({reinterpret_cast<const char*>(value.data()), value.size()});
  } else if constexpr (Vector<T> || Array<T>) {
    Value::array_t array;
    array.reserve(value.size());
    for (const auto& element : value) array.push_back(write_value<kLayout>(element));
    return array;
  } else if constexpr (Optional<T>) {
    return value ? write_value<kLayout>(*value) : Value{};
  } else if constexpr (kLayout == Layout::kPositional) {
    std::size_t field_count = 0;
    JsonFields<T>::visit(value, [&](const char*, const auto&) { ++field_count; });
    Value::array_t array;
    array.reserve(field_count);
    JsonFields<T>::visit(value, [&](const char*, const auto& field) {
      array.push_back(write_value<kLayout>(field));
    });
    while (!array.empty() && array.back().is_null()) array.pop_back();
    return array;
  } else {
    Value::object_t object;
    JsonFields<T>::visit(value, [&]<typename Field>(const char* key, const Field& field) {
      if constexpr (!Optional<Field>) {
        object.emplace(key, write_value(field));
      } else if (field) {
        object.emplace(key, write_value(*field));
      }
    });
    return object;
  }
}

template <Layout kLayout = Layout::kNamed, typename T>
void read_value(const auto& json, const JsonPath& path, T& value);

template <Layout kLayout, typename T>
void read_elements(const auto& json, const JsonPath& path, T& value) {
  if (!json.is_array()) path.reject_value("an array");
  if constexpr (Vector<T>) value.resize(json.size());
  if (json.size() != value.size()) path.reject_value(fmt::format("{} elements", value.size()));
  for (std::size_t index = 0; index < value.size(); ++index)
    read_value<kLayout>(json[index], {&path, "[]"}, value[index]);
}

template <typename T>
void read_fields(const auto& json, const JsonPath& path, T& value) {
  if (!json.is_object()) path.reject_value("an object");
  std::size_t known_key_count = 0;
  JsonFields<T>::visit(value, [&](const char* key, auto& field) {
    const auto entry = json.find(key);
    if (entry == json.end()) return;
    ++known_key_count;
    read_value(*entry, {&path, key}, field);
  });
  if (kRejectsUnknownKeys<T> && known_key_count < json.size()) {
    std::vector<std::string_view> keys;
    JsonFields<T>::visit(value, [&](const char* key, auto&) { keys.emplace_back(key); });
    path.reject_value(fmt::format("no keys other than {}", fmt::join(keys, ", ")));
  }
}

template <typename T>
void read_positional_fields(const auto& json, const JsonPath& path, T& value) {
  if (!json.is_array()) path.reject_value("an array");
  auto element = json.begin();
  JsonFields<T>::visit(value, [&](const char* key, auto& field) {
    if (element != json.end()) read_value<Layout::kPositional>(*element++, {&path, key}, field);
  });
  if (element != json.end()) path.reject_value(fmt::format("{} elements", element - json.begin()));
}

template <Layout kLayout, typename T>
void read_value(const auto& json, const JsonPath& path, T& value) {
  if constexpr (std::same_as<T, bool>) {
    if (!json.is_boolean()) path.reject_value("true or false");
    value = json.template get<bool>();
  } else if constexpr (std::is_integral_v<T>) {
    value = read_integer(json, path, std::numeric_limits<T>::max());
  } else if constexpr (std::same_as<T, std::string>) {
    value = read_string(json, path);
  } else if constexpr (Identifier<T> && kLayout == Layout::kNamed) {
    value = T{read_identifier(read_string(json, path), path)};
  } else if constexpr (NamedEnumeration<T>) {
    const auto& names = JsonEnumerators<T>::kNames;
    const auto name = std::find(names.begin(), names.end(), read_string(json, path));
    if (name == names.end()) path.reject_value(fmt::format("one of {}", fmt::join(names, ", ")));
    value = static_cast<T>(name - names.begin());
  } else if constexpr (std::is_enum_v<T>) {
    using Integer = std::underlying_type_t<T>;
    value = static_cast<T>(read_integer(json, path, std::numeric_limits<Integer>::max()));
  } else if constexpr (std::same_as<T, SlotSet>) {
    value = SlotSet::from_mask(read_integer(json, path, UINT8_MAX));
  } else if constexpr (std::same_as<T, Endpoint>) {
    value = read_endpoint(read_string(json, path), path);
  } else if constexpr (Optional<T>) {
    if (!json.is_null()) read_value<kLayout>(json, path, value.emplace());
  } else if constexpr (ByteArray<T>) {
    std::memcpy(value.data(), read_hexadecimal(read_string(json, path), path, value.size()).data(),
                value.size());
  } else if constexpr (Vector<T> || Array<T>) {
    read_elements<kLayout>(json, path, value);
  } else if constexpr (kLayout == Layout::kPositional) {
    read_positional_fields(json, path, value);
  } else {
    read_fields(json, path, value);
  }
}

template <typename T>
Json describe_fields(Json& schemas) {
  std::vector<FieldSchema> fields;
  const T value{};
  JsonFields<T>::visit(value, [&]<typename Field>(const char* key, const Field&) {
    // The requests that users write may omit flags and lists.
    constexpr bool kHasDefault =
        kRejectsUnknownKeys<T> && (std::same_as<Field, bool> || Vector<Field>);
    fields.push_back({key, describe_json<Field>, !Optional<Field> && !kHasDefault});
  });
  return describe_object(schemas, JsonFields<T>::kTypeName, fields, kRejectsUnknownKeys<T>);
}

template <typename T>
Json describe_json(Json& schemas) {
  if constexpr (std::same_as<T, bool>) {
    return describe_boolean();
  } else if constexpr (std::is_integral_v<T>) {
    return describe_integer(std::numeric_limits<T>::max());
  } else if constexpr (std::same_as<T, std::string> || std::same_as<T, Endpoint>) {
    return describe_string();
  } else if constexpr (Identifier<T> || ByteArray<T>) {
    return describe_hexadecimal(sizeof(T));
  } else if constexpr (NamedEnumeration<T>) {
    return describe_enumeration(JsonEnumerators<T>::kNames);
  } else if constexpr (std::is_enum_v<T>) {
    return describe_json<std::underlying_type_t<T>>(schemas);
  } else if constexpr (std::same_as<T, SlotSet>) {
    return describe_json<std::uint8_t>(schemas);
  } else if constexpr (Optional<T>) {
    return describe_json<typename T::value_type>(schemas);
  } else if constexpr (Vector<T> || Array<T>) {
    return describe_array(describe_json<typename T::value_type>(schemas));
  } else {
    return describe_fields<T>(schemas);
  }
}

template <typename T>
void append_document(const T& value, int indent, std::string& text) {
  JsonArena arena;
  text += arena.store_value(write_value(value))
              .dump(indent, ' ', false, Json::error_handler_t::replace);
}

// A document takes about ten times the memory of its text, so a list has one for each element.
template <typename T>
void append_compact_json(const T& value, std::string& text) {
  const char* separator = "";
  if constexpr (Vector<T>) {
    text += '[';
    for (const auto& element : value)
      append_compact_json(element, text += std::exchange(separator, ","));
    text += ']';
  } else if constexpr (kHasLongList<T> && Optional<T>) {
    append_compact_json(*value, text);
  } else if constexpr (kHasLongList<T>) {
    text += '{';
    JsonFields<T>::visit(value, [&]<typename Field>(const char* key, const Field& field) {
      if constexpr (Optional<Field>) {
        if (!field) return;
      }
      append_compact_json(field,
                          text += fmt::format("{}\"{}\":", std::exchange(separator, ","), key));
    });
    text += '}';
  } else {
    append_document(value, /*indent=*/-1, text);
  }
}

template <typename T>
std::string encode_json(const T& value, int indent) {
  std::string text;
  indent < 0 ? append_compact_json(value, text) : append_document(value, indent, text);
  return text;
}

template <typename T>
T decode_json(std::string_view text) {
  T value{};
  JsonArena arena;
  read_value(arena.store_value(parse_json(text)), {}, value);
  return value;
}

}  // namespace keel::api
