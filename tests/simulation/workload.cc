#include "tests/simulation/workload.h"

#include <sys/stat.h>

#include "runtime/synchronization.h"

namespace arenafs {

// One thread of an application.
class Workload::Worker {
 public:
  using Step = Task<Result<void>> (Worker::*)();
  struct WeightedStep {
    Step step;
    uint64_t max_weight;
  };
  static const std::vector<WeightedStep> kSteps;

  Worker(Workload& workload, Node& node)
      : workload_(workload),
        options_(workload.options_),
        random_(workload.random_.get_next()),
        node_(node),
        client_(*node.client) {}

  Task<void> run([[maybe_unused]] std::shared_ptr<int> token) {
    while (!workload_.is_stopped_) {
      co_await node_.process->sleep_for(
          random_.get_between(0s, options_.max_sleep_duration));
      co_await run_burst();
    }
    while (!files_.empty()) std::ignore = co_await close_file();
  }

 private:
  static constexpr size_t kMaxOpenFileCount = 3;

  Task<void> run_burst() {
    uint64_t call_count = random_.get_between(1, options_.max_burst_length);
    for (; call_count > 0 && !workload_.is_stopped_; --call_count) {
      if (workload_.on_call_) workload_.on_call_(node_);
      const Step step =
          kSteps[random_.pick_element(workload_.step_indexes_)].step;
      std::ignore = co_await (this->*step)();
      co_await node_.process->sleep_for(random_.get_between(0us, 500us));
    }
  }

  EntryName pick_entry() {
    return {random_.pick_element(workload_.directories_),
            random_.pick_element(workload_.names_)};
  }
  // Prefers short lengths, and lengths around the block sizes.
  uint64_t draw_length(uint64_t maximum) {
    const uint64_t length =
        random_.get_between(0, maximum >> (3 * random_.get_below(3)));
    const uint64_t unit = random_.get_bool(0.3) ? kBlockSize : kCellSize;
    return round_up(length + 1, unit) -
           (unit > kCellSize && random_.get_bool() ? kCellSize : 0);
  }
  uint64_t draw_offset() {
    return random_.get_bool(0.3) ? 0 : draw_length(options_.max_file_offset);
  }

  Task<Result<InodeId>> find_regular_file() {
    if (!files_.empty() && random_.get_bool()) {
      co_return random_.pick_element(files_).inode_id;
    }
    const EntryName entry = pick_entry();
    CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                        co_await client_.look_up(entry));
    if (!S_ISREG(attributes.mode())) {
      CO_RETURN_IF_ERROR(
          co_await client_.remove_entry(entry, S_ISDIR(attributes.mode())));
      co_return make_error(ErrorCode::kNotFound, "not a regular file");
    }
    co_return InodeId{attributes.inode_id()};
  }

  // Opens or creates a file, as the last element of `files_`.
  Task<Result<void>> add_file(bool is_writable) {
    if (files_.size() >= kMaxOpenFileCount) std::ignore = co_await close_file();
    const Result<InodeId> inode_id = co_await find_regular_file();
    if (inode_id.has_error(ErrorCode::kNotFound)) {
      const EntryName entry = pick_entry();
      CO_ASSIGN_OR_RETURN(const OpenFile file,
                          co_await client_.create_file(entry));
      files_.push_back(file);
      co_return {};
    }
    if (inode_id.has_error()) co_return inode_id.get_error();
    const OpenMode mode{is_writable, is_writable && random_.get_bool(0.2)};
    CO_ASSIGN_OR_RETURN(const OpenFile file,
                        co_await client_.open_file(inode_id.get_value(), mode));
    files_.push_back(file);
    co_return {};
  }

  Task<Result<OpenFile*>> pick_file(bool needs_writable) {
    if (!files_.empty()) {
      OpenFile& file = random_.pick_element(files_);
      if (file.is_writable || !needs_writable) co_return &file;
    }
    CO_RETURN_IF_ERROR(co_await add_file(needs_writable));
    co_return &files_.back();
  }

  Task<Result<void>> open_file() { return add_file(random_.get_bool()); }

  Task<Result<void>> close_file() {
    if (files_.empty()) co_return {};
    std::swap(random_.pick_element(files_), files_.back());
    const OpenFile file = files_.back();
    files_.pop_back();
    co_return co_await client_.close_file(file);
  }

  Task<Result<void>> read() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(false));
    co_return co_await read_ranges(file);
  }

  // As several threads do with one descriptor.
  Task<Result<void>> share_handle() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(false));
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(read_ranges(file));
    tasks.push_back(read_ranges(file));
    if (file->is_writable) {
      const uint64_t offset = draw_offset();
      tasks.push_back(
          client_.write(*file, offset, draw_length(options_.max_write_length)));
    }
    co_await collect_all(*node_.process, std::move(tasks));
    co_return {};
  }

  Task<Result<void>> read_ranges(OpenFile* file) {
    uint64_t offset = draw_offset();
    const uint64_t length = draw_length(2 * options_.max_file_offset);
    // Sequential reads start readahead.
    for (uint64_t count = random_.get_between(1, 3); count > 0; --count) {
      CO_RETURN_IF_ERROR(co_await client_.read(*file, offset, length));
      offset += length;
    }
    co_return {};
  }

  Task<Result<void>> write_at(std::optional<uint64_t> offset) {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(true));
    const uint64_t length = draw_length(options_.max_write_length);
    co_return co_await client_.write(*file, offset, length);
  }
  Task<Result<void>> overwrite() { return write_at(draw_offset()); }
  Task<Result<void>> append() { return write_at(std::nullopt); }

  Task<Result<void>> flush_file() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(true));
    co_return co_await client_.flush_file(*file, random_.get_bool());
  }

  Task<Result<void>> truncate_handle() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(true));
    const std::optional<uint64_t> size = draw_offset();
    co_return co_await client_.set_attributes(file->inode_id, size, file);
  }

  Task<Result<void>> set_attributes() {
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await find_regular_file());
    std::optional<uint64_t> size;
    if (random_.get_bool()) size = draw_offset();
    co_return co_await client_.set_attributes(inode_id, size, nullptr);
  }

  Task<Result<void>> extend_file() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(true));
    co_return co_await client_.extend_file(*file, draw_offset());
  }

  Task<Result<void>> punch_hole() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(true));
    const uint64_t offset = draw_offset();
    co_return co_await client_.punch_hole(
        *file, offset, draw_length(options_.max_file_offset));
  }

  Task<Result<void>> copy_range() {
    CO_ASSIGN_OR_RETURN(OpenFile* const target, co_await pick_file(true));
    OpenFile& source = random_.pick_element(files_);
    const uint64_t source_offset = draw_offset();
    const uint64_t target_offset = draw_offset();
    co_return co_await client_.copy_range(
        source, source_offset, *target, target_offset,
        draw_length(options_.max_file_offset));
  }

  Task<Result<void>> seek_file() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(false));
    const uint64_t offset = draw_offset();
    co_return co_await client_.seek_file(*file, offset, random_.get_bool());
  }

  Task<Result<void>> set_lock() {
    CO_ASSIGN_OR_RETURN(OpenFile* const file, co_await pick_file(false));
    proto::FileLock lock;
    lock.set_type(static_cast<proto::FileLock::Type>(random_.get_below(3)));
    lock.set_is_flock(random_.get_bool(0.3));
    lock.set_last_offset(INT64_MAX);
    if (!lock.is_flock() && random_.get_bool()) {
      lock.set_first_offset(random_.get_below(4));
      lock.set_last_offset(lock.first_offset() + random_.get_below(3));
    }
    const Duration max_wait = random_.get_bool(0.2) ? 100ms : 0ms;
    co_return co_await client_.set_lock(*file, lock, max_wait);
  }

  Task<Result<void>> look_up() {
    const EntryName entry = pick_entry();
    CO_RETURN_IF_ERROR(co_await client_.look_up(entry));
    co_return {};
  }

  Task<Result<void>> list_directory() {
    const InodeId inode_id = random_.pick_element(workload_.directories_);
    CO_RETURN_IF_ERROR(
        co_await client_.list_directory(inode_id, workload_.names_));
    co_return {};
  }

  Task<Result<void>> get_attributes() {
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await find_regular_file());
    CO_RETURN_IF_ERROR(co_await client_.get_attributes(inode_id));
    co_return {};
  }

  Task<Result<void>> use_extended_attribute() {
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await find_regular_file());
    if (random_.get_bool(0.3)) {
      co_return co_await client_.set_extended_attribute(inode_id);
    }
    co_return co_await client_.get_extended_attribute(inode_id);
  }

  Task<Result<void>> create_node() {
    static constexpr std::array<uint32_t, 3> kTypes = {S_IFREG, S_IFDIR,
                                                       S_IFLNK};
    const EntryName entry = pick_entry();
    CO_RETURN_IF_ERROR(
        co_await client_.create_node(entry, random_.pick_element(kTypes)));
    co_return {};
  }

  Task<Result<void>> create_link() {
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await find_regular_file());
    const EntryName entry = pick_entry();
    co_return co_await client_.create_link(inode_id, entry);
  }

  Task<Result<void>> remove_entry() {
    const EntryName entry = pick_entry();
    return client_.remove_entry(entry, random_.get_bool(0.1));
  }

  Task<Result<void>> rename_entry() {
    const EntryName source = pick_entry();
    const EntryName target = pick_entry();
    const uint64_t variant = random_.get_below(5);
    return client_.rename_entry(source, target, variant == 0, variant == 1);
  }

  Workload& workload_;
  const WorkloadOptions& options_;
  Random random_;
  Node& node_;
  RecordedClient& client_;
  std::vector<OpenFile> files_;
};

const std::vector<Workload::Worker::WeightedStep> Workload::Worker::kSteps = {
    {&Worker::open_file, 4},
    {&Worker::close_file, 8},
    {&Worker::read, 16},
    {&Worker::overwrite, 12},
    {&Worker::append, 12},
    {&Worker::flush_file, 6},
    {&Worker::truncate_handle, 2},
    {&Worker::set_attributes, 2},
    {&Worker::extend_file, 1},
    {&Worker::punch_hole, 2},
    {&Worker::copy_range, 3},
    {&Worker::seek_file, 1},
    {&Worker::set_lock, 4},
    {&Worker::look_up, 16},
    {&Worker::list_directory, 4},
    {&Worker::get_attributes, 6},
    {&Worker::use_extended_attribute, 3},
    {&Worker::create_node, 2},
    {&Worker::create_link, 2},
    {&Worker::remove_entry, 4},
    {&Worker::rename_entry, 4},
    {&Worker::share_handle, 3}};

Workload::Workload(Cluster& cluster, WorkloadOptions options)
    : cluster_(cluster),
      options_(options),
      random_(cluster.get_simulation().get_random().get_next()) {
  while (step_indexes_.empty()) {
    for (size_t index = 0; index < Worker::kSteps.size(); ++index) {
      if (random_.get_bool(0.25)) continue;
      step_indexes_.insert(
          step_indexes_.end(),
          random_.get_between(1, Worker::kSteps[index].max_weight), index);
    }
  }
  for (uint64_t index = 0; index < options_.names_per_directory; ++index) {
    names_.push_back(fmt::format("name{}", index));
  }
  Node& node = *cluster_.get_nodes(Role::kMount).front();
  for (uint64_t index = 0; index < options_.directory_count; ++index) {
    const EntryName entry{.name = fmt::format("directory{}", index)};
    const Result<proto::Attributes> directory =
        cluster_.run_task(node, node.client->create_node(entry, S_IFDIR));
    if (directory.has_error()) return;
    directories_.push_back(InodeId{directory.get_value().inode_id()});
  }
  cluster_.set_client_callback([this](Node& client) { start_workers(client); });
  for (Node* client : cluster_.get_nodes(Role::kMount)) start_workers(*client);
}

void Workload::start_workers(Node& node) {
  for (uint64_t index = 0; index < options_.workers_per_client; ++index) {
    node.process->spawn(
        node.process->create_object<Worker>(*this, node).run(worker_token_));
  }
}

bool Workload::has_running_worker() const {
  return worker_token_.use_count() > 1;
}

}  // namespace arenafs
