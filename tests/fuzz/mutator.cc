#include "tests/fuzz/mutator.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/text_format.h>

#include <array>

namespace arenafs::fuzz {
namespace {

using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::TextFormat;

constexpr uint64_t kMaxMutationCount = 3;
constexpr uint64_t kMaxStringSize = 70 * kKiB;

void collect_messages(Message& message, std::vector<Message*>& messages) {
  if (message.GetDescriptor()->field_count() == 0) return;
  messages.push_back(&message);
  const auto& reflection = *message.GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->cpp_type() != Field::CPPTYPE_MESSAGE) continue;
    if (!field->is_repeated()) {
      collect_messages(*reflection.MutableMessage(&message, field), messages);
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      collect_messages(
          *reflection.MutableRepeatedMessage(&message, field, index), messages);
    }
  }
}

uint64_t mutate_integer(uint64_t value, Random& random) {
  const uint64_t power = uint64_t{1} << random.get_below(64);
  const uint64_t delta = random.get_below(5) - 2;
  const std::array candidates = {
      value + delta, value + delta * kBlockSize, value ^ power,
      power + delta, random.get_below(16),       -random.get_below(4),
      -kBlockSize,   random.get_below(256)};
  return random.pick_element(candidates);
}

std::string mutate_string(std::string value, bool is_ascii, Random& random) {
  const size_t offset = random.get_below(value.size() + 1);
  const auto character =
      static_cast<char>(random.get_below(is_ascii ? 128 : 256));
  switch (random.get_below(4)) {
    case 0:
      return value.erase(offset);
    case 1:
      return value.insert(offset, 1, character);
    case 2:
      return value.replace(offset, 1, 1, character);
    default:
      value.resize(
          random.get_below(random.get_bool(0.05) ? kMaxStringSize : 300),
          character);
      return value;
  }
}

// Both values are in the text format.
std::string mutate_scalar(const Field& field, const std::string& text,
                          Random& random) {
  uint64_t integer = 0;
  std::ignore = absl::SimpleAtoi(text, &integer);
  integer = mutate_integer(integer, random);
  switch (field.cpp_type()) {
    case Field::CPPTYPE_STRING: {
      std::string value;
      if (!text.empty()) {
        absl::CUnescape(text.substr(1, text.size() - 2), &value);
      }
      const bool is_ascii = field.type() == Field::TYPE_STRING;
      return '"' + absl::CEscape(mutate_string(value, is_ascii, random)) + '"';
    }
    case Field::CPPTYPE_BOOL:
      return text == "true" ? "false" : "true";
    case Field::CPPTYPE_UINT64:
      return std::to_string(integer);
    case Field::CPPTYPE_UINT32:
      return std::to_string(static_cast<uint32_t>(integer));
    case Field::CPPTYPE_INT64:
      return std::to_string(static_cast<int64_t>(integer));
    default:
      return std::to_string(static_cast<int32_t>(integer));
  }
}

// Sets a singular field, or appends to a repeated one. The value derives from
// the element at `index`, which is -1 if there is none.
void write_scalar(Message& message, const Field* field, int index,
                  Random& random) {
  std::string text;
  if (!field->is_repeated() || index >= 0) {
    TextFormat::PrintFieldValueToString(message, field, index, &text);
  }
  TextFormat::ParseFieldValueFromString(mutate_scalar(*field, text, random),
                                        field, &message);
}

void mutate_repeated_field(Message& message, const Field* field,
                           Random& random) {
  const auto& reflection = *message.GetReflection();
  const int size = reflection.FieldSize(message, field);
  const int index = size == 0 ? -1 : static_cast<int>(random.get_below(size));
  if (size > 0 && random.get_bool(0.2)) {
    for (int position = index; position + 1 < size; ++position) {
      reflection.SwapElements(&message, field, position, position + 1);
    }
    reflection.RemoveLast(&message, field);
  } else if (field->cpp_type() != Field::CPPTYPE_MESSAGE) {
    write_scalar(message, field, index, random);
    if (size == 0 || random.get_bool(0.2)) return;
    reflection.SwapElements(&message, field, index, size);
    reflection.RemoveLast(&message, field);
  } else {
    Message& element = *reflection.AddMessage(&message, field);
    if (size > 0) {
      element.CopyFrom(reflection.GetRepeatedMessage(message, field, index));
    }
    if (random.get_bool()) mutate_message(element, random);
    const auto target_index = static_cast<int>(random.get_below(size + 1));
    for (int position = size; position > target_index; --position) {
      reflection.SwapElements(&message, field, position, position - 1);
    }
  }
}

void mutate_field(Message& message, const Field* field, Random& random) {
  if (field->is_repeated()) {
    mutate_repeated_field(message, field, random);
  } else if (random.get_bool(0.1)) {
    message.GetReflection()->ClearField(&message, field);
  } else if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
    mutate_message(*message.GetReflection()->MutableMessage(&message, field),
                   random);
  } else {
    write_scalar(message, field, -1, random);
  }
}

}  // namespace

void mutate_message(Message& message, Random& random) {
  for (uint64_t count = random.get_between(1, kMaxMutationCount); count > 0;
       --count) {
    std::vector<Message*> messages;
    collect_messages(message, messages);
    if (messages.empty()) return;
    Message& target = *random.pick_element(messages);
    const auto& descriptor = *target.GetDescriptor();
    const auto field_index =
        static_cast<int>(random.get_below(descriptor.field_count()));
    mutate_field(target, descriptor.field(field_index), random);
  }
}

}  // namespace arenafs::fuzz
