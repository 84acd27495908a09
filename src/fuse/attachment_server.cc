#include "fuse/attachment_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "client/session/session.h"
#include "fuse/descriptor_transfer.h"
#include "fuse/table_access.h"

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

// The thread waits for this request, so its credentials cannot change. Can
// block.
Result<shared_cache::DomainCredentials> read_credentials(
    const fuse_ctx& context, dev_t device) {
  const Caller caller = read_caller(context.pid, context.uid, context.gid);
  shared_cache::DomainCredentials credentials{context.uid, context.gid};
  const auto groups = std::span(caller.gids).subspan(1);
  if (caller.has_borrowed_credentials || !caller.is_complete ||
      groups.size() > credentials.groups.size() ||
      !can_use_table(context.pid, device)) {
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
    co_return co_await attach_caller(request.get_context(), inode_id,
                                     arguments);
  CO_RETURN_IF_ERROR(co_await publisher_.fill_table(
      request.get_context().uid, inode_id, arguments[0], arguments[1]));
  co_return std::string();
}

Task<Result<std::string>> AttachmentServer::attach_caller(
    fuse_ctx caller, InodeId root_id,
    shared_cache::RequestArguments socket_id) {
  Result<shared_cache::DomainCredentials> credentials =
      shared_cache::DomainCredentials();
  const auto inspect_thread = [&] {
    credentials = read_credentials(caller, device_);
  };
  co_await file_system_.runtime.run_blocking(inspect_thread);
  if (credentials.has_error()) co_return credentials.get_error();
  if (file_system_.attachments == nullptr)
    co_return make_error(ErrorCode::kBusy, "the mount is stopping");
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<Domain> domain,
      domains_.acquire_domain(credentials.get_value(), root_id));
  shared_cache::Attachment attachment{{socket_id}, domain->token, device_};
  const std::array descriptors{domain->table_memory.get_descriptor(),
                               domain->mailbox_memory->get_descriptor()};
  CO_RETURN_IF_ERROR(
      send_descriptors(caller.pid, descriptors, attachment.transfer));
  co_return std::string(reinterpret_cast<const char*>(&attachment),
                        sizeof(attachment));
}

}  // namespace arenafs::fuse
