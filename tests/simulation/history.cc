#include "tests/simulation/history.h"

#include <algorithm>

namespace arenafs {
namespace {

bool is_visible(const Version& version, const Call& call) {
  if (version.write != nullptr && version.author == call.generation) {
    return version.write->call.start_tick < call.end_tick;
  }
  return !version.is_intermediate && version.apply_tick < call.end_tick;
}

bool has_lost_write(const std::vector<const Write*>& writes, const Call& call) {
  return std::ranges::any_of(writes, [&](const Write* write) {
    return write->call.generation == call.generation && !write->is_rejected &&
           write->call.start_tick < call.end_tick && !write->is_committed();
  });
}

std::string describe_version(const Version& version) {
  return fmt::format("\n  log_index={} author={} number={} content={}",
                     version.log_index, version.author, version.number,
                     version.content.to_string());
}

}  // namespace

const Version& History::get_latest_version(const ObjectKey& key) {
  return objects_[key].versions.back();
}

void History::add_version(const ObjectKey& key, Version version) {
  std::vector<Version>& versions = objects_[key].versions;
  if (versions.back().log_index == version.log_index) {
    versions.back().is_intermediate = true;
  } else {
    commands_[version.log_index].dependencies.push_back(
        versions.back().log_index);
  }
  version.apply_tick = get_next_tick();
  versions.push_back(std::move(version));
}

void History::add_observation(Observation observation) {
  observations_.push_back(std::move(observation));
}

void History::add_acknowledgement(uint64_t log_index) {
  acknowledgements_.push_back({get_next_tick(), log_index});
}

void History::add_write(const Write& write) {
  objects_[{ObjectKey::Kind::kData, write.inode_id}].writes.push_back(&write);
}

void History::reveal_command(uint64_t log_index, uint64_t tick) {
  Command& command = commands_[log_index];
  if (command.reveal_tick <= tick) return;
  command.reveal_tick = tick;
  for (const uint64_t dependency : command.dependencies) {
    reveal_command(dependency, tick);
  }
}

size_t History::find_oldest_allowed_version(const Object& object,
                                            const Call& call) {
  size_t index = object.versions.size() - 1;
  for (; index > 0; --index) {
    const Version& version = object.versions[index];
    if (version.apply_tick < call.start_tick &&
        commands_[version.log_index].reveal_tick < call.start_tick) {
      break;
    }
    const Write* write = version.write;
    if (write != nullptr && version.author == call.generation &&
        write->call.end_tick < call.start_tick) {
      break;
    }
  }
  return index;
}

void History::check_observation(const Observation& observation,
                                ViolationLog& violations) {
  const Call& call = observation.call;
  const Object& object = objects_[observation.key];
  const bool is_uncertain = has_lost_write(object.writes, call);
  const Observation::Predicate& matches =
      is_uncertain ? observation.matches_with_lost_writes : observation.matches;
  const std::span candidates =
      std::span(object.versions)
          .subspan(find_oldest_allowed_version(object, call));
  for (const Version& version : candidates) {
    if (!is_visible(version, call) || !matches(version)) continue;
    if (version.write == nullptr || version.author != call.generation) {
      reveal_command(version.log_index, call.end_tick);
    }
    return;
  }
  std::string allowed_versions;
  for (const Version& version : candidates) {
    if (is_visible(version, call))
      allowed_versions += describe_version(version);
    if (allowed_versions.size() > 2000) break;
  }
  violations.report(
      "P2/I7/I8: generation={} observed {} on inode_id={} name={} in "
      "ticks=[{}, {}]; allowed versions:{}",
      call.generation, observation.description, observation.key.inode_id,
      observation.key.name, call.start_tick, call.end_tick, allowed_versions);
}

void History::check_observations(ViolationLog& violations) {
  for (const Acknowledgement& acknowledgement : acknowledgements_) {
    reveal_command(acknowledgement.log_index, acknowledgement.tick);
  }
  for (const Observation& observation : observations_) {
    check_observation(observation, violations);
  }
}

}  // namespace arenafs
