#include "fuse/attachment_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "client/session/session.h"
#include "fuse/descriptor_transfer.h"

namespace arenafs::fuse {
namespace {

Result<shared_cache::RequestArguments> parse_arguments(
    const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '.');
  shared_cache::RequestArguments arguments{};
  if (parts.size() == 5 && absl::SimpleHexAtoi(parts[3], arguments.data()) &&
      absl::SimpleHexAtoi(parts[4], &arguments[1])) {
    return arguments;
  }
  return make_error(ErrorCode::kInvalidArgument, "malformed request name");
}

// A table knows nothing of a security module's rules, and its IDs and times are
// those of the daemon's namespaces.
bool can_use_table(pid_t thread_id) {
  const std::string label = read_thread_file(thread_id, "attr/current");
  return (label.starts_with("unconfined") ||
          label == read_thread_file(getpid(), "attr/current")) &&
         has_own_namespace(thread_id, "user") &&
         has_own_namespace(thread_id, "time");
}

// The thread waits for this request, so its credentials cannot change.
Result<shared_cache::DomainCredentials> read_credentials(
    const fuse_ctx& context) {
  const Caller caller = read_caller(context.pid, context.uid, context.gid);
  shared_cache::DomainCredentials credentials{context.uid, context.gid};
  const auto groups = std::span(caller.gids).subspan(1);
  if (caller.has_borrowed_credentials || !caller.is_complete ||
      groups.size() > credentials.groups.size() ||
      !can_use_table(context.pid)) {
    return make_error(ErrorCode::kAccessDenied, "thread_id={} may not attach",
                      context.pid);
  }
  credentials.group_count = groups.size();
  std::ranges::copy(groups, credentials.groups.begin());
  return credentials;
}

}  // namespace

void AttachmentServer::start(dev_t device) {
  device_ = device;
  Session& session = file_system_.client.get_session();
  session.add_cache_mirror(domains_);
  file_system_.block_stores.start();
  session.update_usability();
  file_system_.attachments = this;
}

void AttachmentServer::stop() {
  file_system_.attachments = nullptr;
  domains_.retire_all_domains();
  file_system_.block_stores.stop();
}

Task<Result<std::string>> AttachmentServer::serve_request(Request request,
                                                          InodeId inode_id,
                                                          std::string name) {
  CO_ASSIGN_OR_RETURN(const shared_cache::RequestArguments arguments,
                      parse_arguments(name));
  if (name.starts_with(shared_cache::kAttachPrefix))
    co_return attach_caller(request.get_context(), inode_id, arguments);
  CO_RETURN_IF_ERROR(co_await publisher_.fill_table(
      request.get_context().uid, inode_id, arguments[0], arguments[1]));
  co_return std::string();
}

Result<std::string> AttachmentServer::attach_caller(
    const fuse_ctx& caller, InodeId root_id,
    shared_cache::RequestArguments socket_id) {
  ASSIGN_OR_RETURN(const shared_cache::DomainCredentials credentials,
                   read_credentials(caller));
  ASSIGN_OR_RETURN(const std::shared_ptr<Domain> domain,
                   domains_.acquire_domain(credentials, root_id));
  shared_cache::Attachment attachment{{socket_id}, domain->token, device_};
  const std::array descriptors{domain->table_memory.get_descriptor(),
                               domain->mailbox_memory.get_descriptor()};
  RETURN_IF_ERROR(
      send_descriptors(caller.pid, descriptors, attachment.transfer));
  return std::string(reinterpret_cast<const char*>(&attachment),
                     sizeof(attachment));
}

}  // namespace arenafs::fuse
