// The view that one process has of a SimulatedDisk. An operation can outlive
// the process, so it captures nothing that the process owns.

#include "base/checksum.h"
#include "base/counter.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_process.h"

namespace arenafs {

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, SimulatedProcess& process, std::string path,
           OpenOptions options)
      : disk_(disk),
        process_(process),
        options_(options),
        state_(std::make_shared<State>(
            State{disk, path, disk.current_names_.at(path)})) {}
  ~OpenFile() override {
    if (options_.lock) disk_.locked_files_.erase(state_->file.get());
  }

  Task<Result<void>> read(uint64_t offset,
                          MutableByteSpan destination) override {
    check_alignment(offset, destination);
    CO_RETURN_IF_ERROR(co_await disk_.run_call(
        process_, nullptr, /*latency_factor=*/1, destination.size()));
    if (disk_.random_.get_bool(disk_.options_.read_error_probability)) {
      COUNT_EVENT("simulation.read_error");
      co_return state_->make_io_error("injected read error");
    }
    if (offset + destination.size() > state_->file->get_size()) {
      co_return state_->make_io_error("read past the end of the file");
    }
    state_->file->read(offset, destination);
    co_return Result<void>();
  }

  Task<Result<void>> write(uint64_t offset, ByteSpan source) override {
    check_alignment(offset, source);
    const auto change_index = std::make_shared<uint64_t>();
    Operation write = [state = state_, offset, change_index,
                       data = Buffer::copy_from(source)] {
      *change_index = state->file->get_change_count();
      return state->write(offset, data);
    };
    const bool is_buffered = !options_.direct && !options_.synchronous;
    CO_RETURN_IF_ERROR(co_await disk_.run_call(
        process_, std::move(write), /*latency_factor=*/1,
        is_buffered ? 0 : source.size()));
    if (is_buffered) dirty_size_ += source.size();
    if (!options_.synchronous) co_return Result<void>();
    Operation sync = [state = state_, change_index] {
      state->file->sync_change(*change_index);
      return Result<void>();
    };
    co_return co_await disk_.run_call(process_, std::move(sync));
  }

  Task<Result<void>> sync() override {
    return disk_.run_call(
        process_,
        [state = state_, change_count = state_->file->get_change_count()] {
          return state->sync(change_count);
        },
        kSyncLatencyFactor, std::exchange(dirty_size_, 0));
  }

  void forget_sync_error() override { state_->has_sync_failed = false; }

  Task<Result<void>> drop_cached_pages() override {
    state_->file->drop_cached_pages();
    co_return {};
  }

  Task<Result<uint64_t>> get_size() override {
    CO_RETURN_IF_ERROR(co_await disk_.run_call(process_, nullptr));
    co_return state_->file->get_size();
  }

  Task<Result<void>> set_size(uint64_t size) override {
    return disk_.run_call(process_, [state = state_, size] {
      state->file->set_size(size);
      return Result<void>();
    });
  }

  Task<Result<void>> discard(uint64_t offset, uint64_t length) override {
    return disk_.run_call(process_,
                          [state = state_, offset, length]() -> Result<void> {
                            RETURN_IF_ERROR(state->check_writable());
                            state->report_write(offset, length, {});
                            state->file->discard(offset, length);
                            return Result<void>();
                          });
  }

  Task<Result<RangeSet>> list_written_ranges(uint64_t offset,
                                             size_t max_count) override {
    CO_RETURN_IF_ERROR(co_await disk_.run_call(process_, nullptr));
    co_return state_->file->list_written_ranges(offset, max_count);
  }

 private:
  struct State {
    Error make_io_error(std::string_view cause) const {
      return make_error(ErrorCode::kIoError, "{}: path={}", cause, path);
    }

    void report_write(uint64_t offset, uint64_t length, ByteSpan data) const {
      disk.events_.add_to_trace(compute_checksum(data, offset));
      if (disk.observer_.on_write) {
        disk.observer_.on_write(path, offset, length, data);
      }
    }

    Result<void> check_writable() const {
      if (!disk.protected_paths_.contains(path)) return {};
      COUNT_EVENT("simulation.reservation_conflict");
      return make_io_error("reservation conflict");
    }

    Result<void> write(uint64_t offset, Buffer data) const {
      RETURN_IF_ERROR(check_writable());
      const bool has_failed =
          disk.random_.get_bool(disk.options_.write_error_probability);
      if (has_failed) {
        const uint64_t length = disk.random_.get_between(0, data.size());
        data =
            data.get_slice(0, round_down(length, SimulatedFile::kSectorSize));
      }
      if (!data.empty()) report_write(offset, data.size(), data.get_span());
      file->write(offset, std::move(data));
      if (!has_failed) return {};
      COUNT_EVENT("simulation.write_error");
      return make_io_error("injected write error");
    }

    Result<void> sync(uint64_t change_count) {
      RETURN_IF_ERROR(check_writable());
      if (has_sync_failed) return make_io_error("an earlier sync failed");
      if (disk.random_.get_bool(disk.options_.sync_error_probability)) {
        COUNT_EVENT("simulation.sync_error");
        has_sync_failed = true;
        if (!disk.shared_paths_.contains(path)) file->fail_sync();
        return make_io_error("injected sync error");
      }
      file->sync(change_count);
      if (disk.observer_.on_sync) disk.observer_.on_sync(path);
      return {};
    }

    SimulatedDisk& disk;
    std::string path;
    std::shared_ptr<SimulatedFile> file;
    bool has_sync_failed = false;
  };

  void check_alignment(uint64_t offset, ByteSpan bytes) const {
    const auto address = reinterpret_cast<uintptr_t>(bytes.data());
    CHECK(
        !options_.direct || (offset | bytes.size() | address) % kBlockSize == 0,
        "unaligned direct I/O: path={} offset={} length={}", state_->path,
        offset, bytes.size());
  }

  SimulatedDisk& disk_;
  SimulatedProcess& process_;
  OpenOptions options_;
  uint64_t dirty_size_ = 0;
  std::shared_ptr<State> state_;
};

class SimulatedDisk::ProcessStorage final : public Storage {
 public:
  ProcessStorage(SimulatedDisk& disk, SimulatedProcess& process)
      : disk_(disk), process_(process) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path,
                                                OpenOptions options) override {
    path = normalize_path(path);
    // A killed process holds its locks until its system calls have returned.
    while (options.lock && disk_.has_call_of_crashed_process()) {
      co_await process_.sleep_for(1ms);
    }
    Operation create;
    if (options.create) {
      create = [&disk = disk_, path] { return disk.create_file(path); };
    }
    CO_RETURN_IF_ERROR(co_await disk_.run_call(process_, std::move(create)));
    const SimulatedFile* file = disk_.find_file(path);
    if (file == nullptr) {
      co_return make_error(ErrorCode::kNotFound, "no file at path={}", path);
    }
    if (options.lock && !disk_.locked_files_.insert(file).second) {
      co_return make_error(ErrorCode::kBusy, "path={} is locked", path);
    }
    co_return std::make_unique<OpenFile>(disk_, process_, path, options);
  }

  Task<Result<void>> create_directory(std::string path) override {
    return disk_.run_call(process_, [&disk = disk_, path] {
      return disk.create_directory(normalize_path(path));
    });
  }

  Task<Result<std::vector<std::string>>> list_directory(
      std::string path) override {
    path = normalize_path(path);
    CO_RETURN_IF_ERROR(co_await disk_.run_call(process_, nullptr));
    CO_RETURN_IF_ERROR(disk_.check_directory(path));
    std::vector<std::string> names;
    for (const auto& [entry_path, file] : disk_.current_names_) {
      if (get_parent_path(entry_path) != path) continue;
      names.push_back(entry_path.substr(entry_path.rfind('/') + 1));
    }
    co_return names;
  }

  Task<Result<void>> sync_directory(std::string path) override {
    return disk_.run_call(
        process_,
        [&disk = disk_, path] {
          return disk.sync_directory(normalize_path(path));
        },
        kSyncLatencyFactor);
  }

  Task<Result<void>> rename_file(std::string source_path,
                                 std::string target_path) override {
    return disk_.run_call(process_, [&disk = disk_, source_path, target_path] {
      return disk.rename_file(normalize_path(source_path),
                              normalize_path(target_path));
    });
  }

  Task<Result<void>> remove_file(std::string path) override {
    return disk_.run_call(process_, [&disk = disk_, path] {
      return disk.rename_file(normalize_path(path), "");
    });
  }

 private:
  SimulatedDisk& disk_;
  SimulatedProcess& process_;
};

std::unique_ptr<Storage> SimulatedDisk::create_storage(
    SimulatedProcess& process) {
  return std::make_unique<ProcessStorage>(*this, process);
}

}  // namespace arenafs
