#include <linux/posix_acl.h>

#include "metadata/acl.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;

std::string make_acl(const std::vector<posix_acl_xattr_entry>& entries) {
  std::string value("\2\0\0\0", 4);
  for (const posix_acl_xattr_entry& entry : entries) {
    value.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  return value;
}

// Grants everything to user 42, and read access to the owning group.
std::string make_masked_acl(uint16_t owner, uint16_t mask, uint16_t other) {
  return make_acl({{ACL_USER_OBJ, owner},
                   {ACL_USER, 7, 42},
                   {ACL_GROUP_OBJ, 4},
                   {ACL_MASK, mask},
                   {ACL_OTHER, other}});
}

class AttributesTest : public StateTest {
 public:
  ErrorCode set_value(uint64_t inode_id, const std::string& name,
                      const std::string& value,
                      const std::string& options = "") {
    return run_mutation(
        "set_extended_attribute {inode_id: $ name: '$' value: '$' $}", inode_id,
        name, value, options);
  }

  ErrorCode remove_value(const std::string& name) {
    return run_mutation("set_extended_attribute {inode_id: $ name: '$'}", file,
                        name);
  }

  std::map<std::string, std::string> get_values(uint64_t inode_id) const {
    std::map<std::string, std::string> values;
    const proto::QueryResult result = get_inode(inode_id);
    for (const proto::ExtendedAttribute& attribute :
         result.extended_attributes()) {
      values[attribute.name()] = attribute.value();
    }
    return values;
  }

  proto::Attributes set_attributes(const std::string& fields) {
    return get_result("set_attributes {inode_id: $ $}", file, fields)
        .attributes();
  }

  uint64_t file = create_inode(kRoot, "f");
};

TEST_F(AttributesTest, SetsOnlyTheRequestedTimes) {
  const uint64_t creation_index = get_index();
  proto::Attributes attributes =
      set_attributes("access_time {value {seconds: -5 nanoseconds: 7}}");
  EXPECT_EQ(attributes.access_time().seconds(), -5);
  EXPECT_EQ(attributes.access_time().nanoseconds(), 7);
  EXPECT_EQ(attributes.modification_time().seconds(), creation_index);
  EXPECT_EQ(attributes.change_time().seconds(), get_index());
  attributes = set_attributes("modification_time {}");
  EXPECT_EQ(attributes.modification_time().seconds(), get_index());
  attributes = set_attributes("size: 0");
  EXPECT_EQ(attributes.modification_time().seconds(), get_index());
}

TEST_F(AttributesTest, RejectedRequestChangesNoField) {
  const std::string request = "set_attributes {inode_id: $ uid: 3 $}";
  EXPECT_EQ(run_mutation(request, file,
                         "access_time {value {nanoseconds: 1000000000}}"),
            kInvalidArgument);
  EXPECT_EQ(
      run_mutation(request, file, fmt::format("size: {}", kMaxFileSize + 1)),
      kFileTooLarge);
  EXPECT_EQ(run_mutation(request, file, "acquire_write_lease: true"),
            kInvalidArgument);
  EXPECT_EQ(run_mutation(request, kRoot, "size: 0"), kIsDirectory);
  EXPECT_EQ(get_attributes(file).uid(), 0);
}

TEST_F(AttributesTest, ClearsPrivileges) {
  ASSERT_EQ(set_value(file, "security.capability", "c"), kSuccess);
  set_attributes("mode: 06755");
  EXPECT_EQ(set_attributes("uid: 1 clear_privileges: true").mode(), 0100755);
  EXPECT_THAT(get_values(file), IsEmpty());
  set_attributes("mode: 06745");
  EXPECT_EQ(set_attributes("clear_privileges: true").mode(), 0102745);
}

TEST_F(AttributesTest, ExpectedOwnerMustMatch) {
  set_attributes("uid: 1 gid: 2 mode: 0644");
  for (const std::string owner : {"uid: 1 gid: 3", "uid: 3 gid: 2"}) {
    const std::string option = "expected_owner {" + owner + "}";
    EXPECT_EQ(
        run_mutation("set_attributes {inode_id: $ mode: 0 $}", file, option),
        kFailedPrecondition);
    EXPECT_EQ(set_value(file, "user.a", "1", option), kFailedPrecondition);
  }
  EXPECT_EQ(get_attributes(file).mode(), 0100644);
  EXPECT_EQ(set_attributes("mode: 0 expected_owner {uid: 1 gid: 2}").mode(),
            0100000);
}

TEST_F(AttributesTest, ExtendedAttributesHonourFlags) {
  EXPECT_EQ(set_value(file, "user.a", "1", "must_replace: true"), kNoAttribute);
  EXPECT_EQ(set_value(file, "user.a", "1", "must_create: true"), kSuccess);
  EXPECT_EQ(set_value(file, "user.a", "2", "must_create: true"),
            kAlreadyExists);
  EXPECT_EQ(set_value(file, "user.a", ""), kSuccess);
  EXPECT_THAT(get_values(file), ElementsAre(testing::Pair("user.a", "")));
  EXPECT_EQ(remove_value("user.a"), kSuccess);
  EXPECT_FALSE(get_attributes(file).has_extended_attributes());
  EXPECT_EQ(remove_value("user.a"), kNoAttribute);
}

TEST_F(AttributesTest, ExtendedAttributesAreValidatedAndLimited) {
  EXPECT_EQ(set_value(file, "other.a", ""), kNotSupported);
  EXPECT_EQ(set_value(file, "user.", ""), kInvalidArgument);
  EXPECT_EQ(set_value(file, "user." + std::string(251, 'n'), ""), kNameTooLong);
  EXPECT_EQ(set_value(create_inode(kRoot, "p", S_IFIFO), "user.a", ""),
            kNotPermitted);
  const std::string value(kMaxExtendedAttributeSize, 'v');
  EXPECT_EQ(set_value(file, "user.a", value + "v"), kValueTooLarge);
  for (const char* name : {"user.a", "user.b", "user.c", "user.c"}) {
    EXPECT_EQ(set_value(file, name, value), kSuccess);
  }
  EXPECT_EQ(set_value(file, "user.d", value), kNoSpace);
}

TEST_F(AttributesTest, AccessAclAndModeFollowEachOther) {
  set_attributes("mode: 02644");
  ASSERT_EQ(set_value(file, kAccessAclName, make_masked_acl(6, 7, 0),
                      "clear_set_group_id: true"),
            kSuccess);
  EXPECT_EQ(get_attributes(file).mode(), 0100670);
  set_attributes("mode: 0751");
  EXPECT_EQ(get_values(file)[kAccessAclName], make_masked_acl(7, 5, 1));

  ASSERT_EQ(
      set_value(
          file, kAccessAclName,
          make_acl({{ACL_USER_OBJ, 4}, {ACL_GROUP_OBJ, 2}, {ACL_OTHER, 1}})),
      kSuccess);
  EXPECT_EQ(get_attributes(file).mode(), 0100421);
  EXPECT_THAT(get_values(file), IsEmpty());
  EXPECT_EQ(remove_value(kAccessAclName), kSuccess);
}

TEST_F(AttributesTest, RejectsMalformedAcls) {
  for (const std::string& value :
       {std::string("x"), make_masked_acl(7, 7, 7) + "x",
        make_masked_acl(8, 7, 7), make_acl({{ACL_USER_OBJ}, {ACL_OTHER}}),
        make_acl({{ACL_GROUP_OBJ}, {ACL_USER_OBJ}, {ACL_OTHER}}),
        make_acl({{ACL_USER_OBJ}, {ACL_USER}, {ACL_GROUP_OBJ}, {ACL_OTHER}})}) {
    EXPECT_EQ(set_value(file, kAccessAclName, value), kInvalidArgument);
  }
  EXPECT_EQ(set_value(file, kDefaultAclName, make_masked_acl(7, 7, 7)),
            kAccessDenied);
}

TEST_F(AttributesTest, DefaultAclReplacesTheUmaskAndIsInherited) {
  const std::string acl = make_masked_acl(7, 7, 1);
  ASSERT_EQ(set_value(kRoot, kDefaultAclName, acl), kSuccess);
  const proto::Attributes child =
      get_result("create {parent_id: 1 name: 'c' mode: 0100666 umask: 077}")
          .attributes();
  EXPECT_EQ(child.mode(), 0100660);
  EXPECT_THAT(
      get_values(child.inode_id()),
      ElementsAre(testing::Pair(kAccessAclName, make_masked_acl(6, 6, 0))));

  auto values = get_values(create_directory(kRoot, "d"));
  EXPECT_EQ(values[kDefaultAclName], acl);
  EXPECT_EQ(values[kAccessAclName], make_masked_acl(7, 5, 1));
  EXPECT_FALSE(
      get_result(
          "create {parent_id: 1 name: 'l' mode: 0120777 symlink_target: 't'}")
          .attributes()
          .has_extended_attributes());
}

}  // namespace
}  // namespace arenafs::metadata
