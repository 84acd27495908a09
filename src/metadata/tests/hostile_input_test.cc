#include <absl/strings/match.h>

#include "base/checksum.h"
#include "metadata/tables/row_codec.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

constexpr int kStepCount = 10'000;

class HostileInputTest : public SeededStateTest {
 public:
  // Sets random fields, mostly to small or extreme values.
  void fill_message(google::protobuf::Message& message) {
    using Field = google::protobuf::FieldDescriptor;
    const auto& reflection = *message.GetReflection();
    const auto& descriptor = *message.GetDescriptor();
    for (int index = 0; index < descriptor.field_count(); ++index) {
      const Field* field = descriptor.field(index);
      if (draw_integer(5) == 0) continue;
      if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
        fill_message(field->is_repeated()
                         ? *reflection.AddMessage(&message, field)
                         : *reflection.MutableMessage(&message, field));
      } else {
        CHECK(google::protobuf::TextFormat::ParseFieldValueFromString(
            draw_value(*field), field, &message));
      }
    }
  }

  std::string draw_value(const google::protobuf::FieldDescriptor& field) {
    using Field = google::protobuf::FieldDescriptor;
    const auto draw_element = [&](const std::vector<uint64_t>& values) {
      return std::to_string(values[draw_integer(values.size())]);
    };
    if (absl::EndsWith(field.name(), "_id") &&
        field.cpp_type() == Field::CPPTYPE_UINT64) {
      return std::to_string(1 + draw_integer(8));
    }
    switch (field.cpp_type()) {
      case Field::CPPTYPE_STRING:
        return std::vector{"''",   "'a'",      "'b'",
                           "'..'", "'user.a'", "'system.posix_acl_access'"}
            [draw_integer(6)];
      case Field::CPPTYPE_UINT64:
        return draw_element(
            {0, 0, 1, 1, 100, kBlockSize, kBlockSize * (1 + draw_integer(64)),
             kMaxFileSize - 1, kMaxFileSize, -kBlockSize, kMaxUint64});
      case Field::CPPTYPE_UINT32:
        return draw_element(
            {0, 0, 1, 100, S_IFREG, S_IFDIR, S_IFLNK, UINT32_MAX});
      case Field::CPPTYPE_BOOL:
        return draw_element({0, 0, 1});
      default:
        return draw_element({0, 1, 2, INT32_MAX});
    }
  }

  // Covers every table except those of the retry state.
  uint64_t compute_digest_without_retry_state() {
    State& state = get_state();
    proto::StateChunk chunk;
    RowEncoder encoder(chunk);
    for_each_table(state, [&](const auto& table) {
      const void* address = &table;
      if (address == &state.members || address == &state.retry_records) return;
      for (const auto& [key, row] : table.get_rows()) {
        encoder.encode_value(key);
        encoder.encode_value(row);
      }
    });
    return compute_checksum(to_bytes(chunk.SerializeAsString()));
  }
};

TEST_P(HostileInputTest, ArbitraryMutationsKeepTheInvariantsAndFailAtomically) {
  const auto& operations = *proto::Mutation::descriptor()->oneof_decl(0);
  acquire_grant();
  for (const char* name : {"a", "b", "c"}) create_inode(kRoot, name);
  int success_count = 0;
  for (int step = 0; step < kStepCount; ++step) {
    proto::Mutation mutation;
    fill_message(*proto::Mutation::GetReflection()->MutableMessage(
        &mutation, operations.field(draw_integer(operations.field_count()))));
    if (mutation.has_leave() || mutation.has_report_failed_close()) continue;
    const uint64_t inode_id = mutation.has_commit()
                                  ? mutation.commit().inode_id()
                                  : mutation.copy_range().target_id();
    if (const auto lease = machine.find_write_lease(InodeId{inode_id})) {
      if (mutation.has_commit()) {
        mutation.mutable_commit()->set_lease_epoch(to_integer(lease->epoch));
      } else {
        mutation.mutable_copy_range()->set_lease_epoch(
            to_integer(lease->epoch));
      }
    }
    const uint64_t digest = compute_digest_without_retry_state();
    if (apply_mutation(mutation) == kSuccess) {
      ++success_count;
      ASSERT_THAT(machine.check_invariants(), IsEmpty())
          << mutation.DebugString();
    } else {
      ASSERT_EQ(compute_digest_without_retry_state(), digest)
          << mutation.DebugString();
      ASSERT_THAT(effects.changed_keys, IsEmpty());
    }
  }
  EXPECT_GT(success_count, kStepCount / 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostileInputTest, testing::Range(0, 8));

}  // namespace
}  // namespace arenafs::metadata
