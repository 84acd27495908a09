#include "simulation/simulated_disk.h"

#include <algorithm>
#include <filesystem>

#include "base/counter.h"
#include "runtime/synchronization.h"
#include "simulation/simulated_process.h"

namespace arenafs {

struct SimulatedDisk::Call {
  SimulatedProcess& process;
  Operation operation;
  // Valid while the process is alive.
  Condition& completed;
  // The thread has not entered the kernel yet, so a pause delays the call and a
  // crash cancels it.
  bool is_in_user_space;
  bool is_cancelled = false;
  Result<void> result;
};

Task<Result<void>> SimulatedDisk::run_call(SimulatedProcess& process,
                                           Operation operation,
                                           int latency_factor,
                                           uint64_t transfer_size) {
  Condition completed(process);
  const auto call = std::make_shared<Call>(
      Call{process, std::move(operation), completed, random_.get_bool()});
  pending_calls_.push_back(call);
  Duration latency = latency_factor * random_.get_between(options_.min_latency,
                                                          options_.max_latency);
  if (random_.get_bool(options_.delay_probability)) {
    COUNT_EVENT("simulation.disk_delay");
    latency += random_.get_between(0s, options_.max_delay);
  }
  if (transfer_size > 0) {
    latency += bandwidth_.add_transfer(events_.get_time(), transfer_size);
  }
  schedule_call(call, latency);
  co_await completed.wait();
  co_return std::move(call->result);
}

void SimulatedDisk::schedule_call(const std::shared_ptr<Call>& call,
                                  Duration delay) {
  events_.schedule_after(delay, [this, call] { complete_call(call); });
}

void SimulatedDisk::complete_call(const std::shared_ptr<Call>& call) {
  if (call->is_cancelled) return;
  if (is_stalled_) {
    stalled_calls_.push_back(call);
    return;
  }
  const bool is_alive = call->process.is_alive();
  if (is_alive && call->process.is_paused() && call->is_in_user_space) {
    schedule_call(call, 50ms);
    return;
  }
  std::erase(pending_calls_, call);
  if (call->operation && (is_alive || !call->is_in_user_space)) {
    call->result = call->operation();
  }
  if (call->process.is_alive()) call->completed.notify_one();
}

void SimulatedDisk::resume() {
  is_stalled_ = false;
  for (const auto& call : std::exchange(stalled_calls_, {})) {
    schedule_call(call, random_.get_between(0s, options_.max_latency));
  }
}

void SimulatedDisk::cancel_calls() {
  for (const auto& call : std::exchange(pending_calls_, {})) {
    CHECK(!call->process.is_alive(), "a process still runs on machine={}",
          call->process.get_machine_name());
    call->is_cancelled = true;
  }
}

bool SimulatedDisk::has_call_of_crashed_process() const {
  return std::ranges::any_of(pending_calls_, [](const auto& call) {
    return !call->process.is_alive();
  });
}

void SimulatedDisk::share_file(const std::string& path, SimulatedDisk& other) {
  const std::shared_ptr<SimulatedFile> file = current_names_.at(path);
  for (SimulatedDisk* disk : {this, &other}) {
    disk->current_names_[path] = disk->durable_names_[path] = file;
    disk->shared_paths_.insert(path);
  }
}

void SimulatedDisk::set_write_protected(const std::string& path,
                                        bool is_protected) {
  if (is_protected) {
    protected_paths_.insert(path);
  } else {
    protected_paths_.erase(path);
  }
}

std::string SimulatedDisk::normalize_path(const std::string& path) {
  std::string result =
      (std::filesystem::path("/") / path).lexically_normal().string();
  if (result.size() > 1 && result.back() == '/') result.pop_back();
  return result;
}

std::string SimulatedDisk::get_parent_path(const std::string& path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

Result<void> SimulatedDisk::check_directory(const std::string& path) const {
  if (path == "/") return {};
  const auto iterator = current_names_.find(path);
  if (iterator != current_names_.end() && iterator->second == nullptr) {
    return {};
  }
  return make_error(ErrorCode::kNotFound, "no directory at path={}", path);
}

SimulatedFile* SimulatedDisk::find_file(const std::string& path) {
  auto iterator = current_names_.find(path);
  if (iterator == current_names_.end()) {
    iterator = current_names_.find(normalize_path(path));
  }
  return iterator == current_names_.end() ? nullptr : iterator->second.get();
}

std::vector<std::string> SimulatedDisk::get_file_paths() const {
  std::vector<std::string> paths;
  for (const auto& [path, file] : current_names_) {
    if (file != nullptr) paths.push_back(path);
  }
  return paths;
}

void SimulatedDisk::NameChange::apply_to(Image& image) const {
  image.erase(removed_path);
  if (!added_path.empty()) image[added_path] = file;
}

void SimulatedDisk::change_name(NameChange change) {
  change.apply_to(current_names_);
  unsynced_name_changes_.push_back(std::move(change));
}

Result<void> SimulatedDisk::create_file(const std::string& path) {
  RETURN_IF_ERROR(check_directory(get_parent_path(path)));
  if (!current_names_.contains(path)) {
    change_name({"", path, std::make_shared<SimulatedFile>()});
  }
  return {};
}

Result<void> SimulatedDisk::create_directory(const std::string& path) {
  if (path == "/" || current_names_.contains(path)) {
    return check_directory(path);
  }
  // Missing parents become durable at once.
  for (std::string parent = get_parent_path(path);
       parent != "/" && !current_names_.contains(parent);
       parent = get_parent_path(parent)) {
    current_names_[parent] = durable_names_[parent] = nullptr;
  }
  change_name({"", path, nullptr});
  return {};
}

Result<void> SimulatedDisk::rename_file(const std::string& source_path,
                                        const std::string& target_path) {
  if (find_file(source_path) == nullptr) {
    return make_error(ErrorCode::kNotFound, "no file at path={}", source_path);
  }
  if (!target_path.empty()) {
    RETURN_IF_ERROR(check_directory(get_parent_path(target_path)));
  }
  change_name({source_path, target_path, current_names_.at(source_path)});
  return {};
}

Result<void> SimulatedDisk::sync_directory(const std::string& path) {
  RETURN_IF_ERROR(check_directory(path));
  for (NameChange& change : std::exchange(unsynced_name_changes_, {})) {
    const std::string& changed_path =
        change.added_path.empty() ? change.removed_path : change.added_path;
    if (get_parent_path(changed_path) == path) {
      change.apply_to(durable_names_);
    } else {
      unsynced_name_changes_.push_back(std::move(change));
    }
  }
  return {};
}

void SimulatedDisk::lose_power() {
  cancel_calls();
  static constexpr std::array kKeepProbabilities = {0.0, 0.5, 0.9, 1.0};
  const double keep_probability = random_.pick_element(kKeepProbabilities);
  for (const NameChange& change : std::exchange(unsynced_name_changes_, {})) {
    if (random_.get_bool(keep_probability)) change.apply_to(durable_names_);
  }
  current_names_.clear();
  // A directory sorts before its entries.
  for (const auto& [path, file] : durable_names_) {
    if (check_directory(get_parent_path(path)).has_error()) continue;
    if (file != nullptr && !shared_paths_.contains(path)) {
      file->lose_power(random_, keep_probability);
    }
    current_names_[path] = file;
  }
  durable_names_ = current_names_;
}

namespace {

SimulatedDisk::Image copy_files(SimulatedDisk::Image image) {
  for (auto& [path, file] : image) {
    if (file != nullptr) file = std::make_shared<SimulatedFile>(*file);
  }
  return image;
}

}  // namespace

SimulatedDisk::Image SimulatedDisk::copy_image() const {
  return copy_files(current_names_);
}

void SimulatedDisk::restore_image(const Image& image) {
  cancel_calls();
  unsynced_name_changes_.clear();
  current_names_ = copy_files(image);
  durable_names_ = current_names_;
  for (const auto& [path, file] : current_names_) {
    if (file != nullptr) file->sync(file->get_change_count());
  }
}

}  // namespace arenafs
