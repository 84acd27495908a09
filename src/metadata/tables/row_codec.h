// Moves keys and rows to and from the lists of a proto::StateChunk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>

#include "metadata/storage.pb.h"
#include "metadata/tables/compact_name.h"

namespace arenafs::metadata {

// A row's get_fields() are followed by those that versions 4 to 9 of the
// snapshot have added. A row of an earlier version leaves them at their
// defaults.
template <typename Row>
constexpr auto get_version_4_fields() {
  if constexpr (requires { Row::get_version_4_fields(); }) {
    return Row::get_version_4_fields();
  } else {
    return std::tuple();
  }
}

template <typename Row>
constexpr auto get_version_5_fields() {
  if constexpr (requires { Row::get_version_5_fields(); }) {
    return Row::get_version_5_fields();
  } else {
    return std::tuple();
  }
}

template <typename Row>
constexpr auto get_version_7_fields() {
  if constexpr (requires { Row::get_version_7_fields(); }) {
    return Row::get_version_7_fields();
  } else {
    return std::tuple();
  }
}

template <typename Row>
constexpr auto get_version_8_fields() {
  if constexpr (requires { Row::get_version_8_fields(); }) {
    return Row::get_version_8_fields();
  } else {
    return std::tuple();
  }
}

template <typename Row>
constexpr auto get_version_9_fields() {
  if constexpr (requires { Row::get_version_9_fields(); }) {
    return Row::get_version_9_fields();
  } else {
    return std::tuple();
  }
}

class RowEncoder {
 public:
  explicit RowEncoder(proto::StateChunk& chunk) : chunk_(chunk) {}

  template <typename Value>
  void encode_value(const Value& value) {
    if constexpr (std::is_same_v<Value, CompactName>) {
      encode_value(value.get_text());
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      chunk_.add_strings(value.data(), value.size());
      size_ += sizeof(uint64_t) + value.size();
    } else if constexpr (std::is_scalar_v<Value>) {
      chunk_.add_integers(static_cast<uint64_t>(value));
      size_ += sizeof(uint64_t);
    } else {
      std::apply(
          [&](auto... fields) { (encode_value(value.*fields), ...); },
          std::tuple_cat(
              Value::get_fields(), get_version_4_fields<Value>(),
              get_version_5_fields<Value>(), get_version_7_fields<Value>(),
              get_version_8_fields<Value>(), get_version_9_fields<Value>()));
    }
  }

  // Approximates the size of the serialized values.
  size_t get_size() const { return size_; }

 private:
  proto::StateChunk& chunk_;
  size_t size_ = 0;
};

// Moves the strings out of its chunk.
class RowDecoder {
 public:
  explicit RowDecoder(proto::StateChunk& chunk) : chunk_(chunk) {}

  // Returns false if a list runs out or an integer does not fit its field.
  template <typename Value>
  bool decode_value(Value& value) {
    if constexpr (std::is_same_v<Value, std::string>) {
      if (string_index_ == chunk_.strings_size()) return false;
      value = std::move(*chunk_.mutable_strings(string_index_++));
      return true;
    } else if constexpr (std::is_same_v<Value, CompactName>) {
      if (string_index_ == chunk_.strings_size()) return false;
      const std::string& text = chunk_.strings(string_index_++);
      if (text.size() > CompactName::kMaxLength) return false;
      value = CompactName(text);
      return true;
    } else if constexpr (std::is_scalar_v<Value>) {
      if (integer_index_ == chunk_.integers_size()) return false;
      const uint64_t integer = chunk_.integers(integer_index_++);
      value = static_cast<Value>(integer);
      return static_cast<uint64_t>(value) == integer;
    } else {
      const auto decode_fields = [&](auto... fields) {
        return (decode_value(value.*fields) && ...);
      };
      return std::apply(decode_fields, Value::get_fields()) &&
             (chunk_.version() < 4 ||
              std::apply(decode_fields, get_version_4_fields<Value>())) &&
             (chunk_.version() < 5 ||
              std::apply(decode_fields, get_version_5_fields<Value>())) &&
             (chunk_.version() < 7 ||
              std::apply(decode_fields, get_version_7_fields<Value>())) &&
             (chunk_.version() < 8 ||
              std::apply(decode_fields, get_version_8_fields<Value>())) &&
             (chunk_.version() < 9 ||
              std::apply(decode_fields, get_version_9_fields<Value>()));
    }
  }

  bool is_finished() const {
    return integer_index_ == chunk_.integers_size() &&
           string_index_ == chunk_.strings_size();
  }

 private:
  proto::StateChunk& chunk_;
  int integer_index_ = 0;
  int string_index_ = 0;
};

}  // namespace arenafs::metadata
