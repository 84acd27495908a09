#include "history/record.h"

#include <fmt/format.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <utility>

namespace arenafs::history {
namespace {

std::string format_call(const Call& call, int64_t origin_ns) {
  const auto to_seconds = [origin_ns](int64_t time_ns) {
    return static_cast<double>(time_ns - origin_ns) / 1e9;
  };
  if (call.end_ns() == 0) {
    return fmt::format("[{:.6f}, killed]", to_seconds(call.start_ns()));
  }
  return fmt::format("[{:.6f}, {:.6f}] {}", to_seconds(call.start_ns()),
                     to_seconds(call.end_ns()),
                     call.error() == 0 ? "ok" : strerrorname_np(call.error()));
}

}  // namespace

bool has_unknown_outcome(const Call& call) {
  // ENOMEM replaces EIO in some lookups. See docs/posix.md.
  constexpr std::array kErrors = {EIO,    ENOTCONN, ECONNABORTED,
                                  ESTALE, EINTR,    ENOMEM};
  return call.start_ns() != 0 &&
         (call.end_ns() == 0 || std::ranges::count(kErrors, call.error()) > 0);
}

bool has_unknown_outcome(const Record& record) {
  return std::ranges::any_of(get_calls(record), [](const Call* call) {
    return has_unknown_outcome(*call);
  });
}

std::vector<const Call*> get_calls(const Record& record) {
  std::vector calls = {&record.call(), &record.transfer(), &record.fsync(),
                       &record.close()};
  std::erase_if(calls, [](const Call* call) { return call->start_ns() == 0; });
  return calls;
}

std::string format_record(const Record& record, int64_t origin_ns) {
  std::vector<std::string> calls;
  for (const Call* call : get_calls(record)) {
    calls.push_back(format_call(*call, origin_ns));
  }
  Record details = record;
  details.clear_node();
  details.clear_kind();
  details.clear_mode();
  details.clear_call();
  details.clear_transfer();
  details.clear_fsync();
  details.clear_close();
  return fmt::format(
      "{} {} {}{} {}", record.node(), Record::Kind_Name(record.kind()),
      details.ShortDebugString(),
      record.mode() == 0 ? "" : fmt::format(" mode: {:#o}", record.mode()),
      fmt::join(calls, " "));
}

void append_record(const std::filesystem::path& path, const Record& record) {
  std::ofstream stream(path, std::ios::binary | std::ios::app);
  if (!google::protobuf::util::SerializeDelimitedToOstream(record, &stream) ||
      !stream.flush()) {
    throw std::runtime_error(fmt::format("cannot write {}", path.string()));
  }
}

void read_records(const std::filesystem::path& path,
                  std::vector<Record>& records) {
  std::ifstream stream(path, std::ios::binary);
  google::protobuf::io::IstreamInputStream input(&stream);
  Record record;
  while (google::protobuf::util::ParseDelimitedFromZeroCopyStream(
      &record, &input, /*clean_eof=*/nullptr)) {
    if (!records.empty() && records.back().id() == record.id()) {
      records.pop_back();
    }
    records.push_back(std::exchange(record, {}));
  }
  if (!stream.eof() || static_cast<uint64_t>(input.ByteCount()) !=
                           std::filesystem::file_size(path)) {
    throw std::runtime_error(fmt::format("cannot parse {}", path.string()));
  }
}

}  // namespace arenafs::history
