#include "raft/core/followers.h"

#include "base/counter.h"
#include "base/metrics.h"

namespace arenafs::raft {
namespace {

// The appends in flight to one follower. A burst of proposals uses the first
// few at once, so paced ones carry the rest of a long round trip's entries.
constexpr uint64_t kMaxUnpacedAppendCount = 4;
constexpr uint64_t kMaxAppendCount = 64;
constexpr Duration kPacedAppendInterval = 1ms;
// No paced append follows this many unacknowledged bytes.
constexpr uint64_t kMaxPacedSize = 3 * kMiB;

// Falls at once and rises slowly, so that a busy follower does not seem
// distant.
Duration update_round_trip(Duration estimate, Duration sample) {
  return std::min(sample, estimate + estimate / 4 + 20us);
}

}  // namespace

Followers::Followers(CoreState& state, const Votes& quorum)
    : state_(state),
      first_index_(state.log.get_last().index),
      peers_(kMaxMemberCount) {
  update_members();
  for (size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    if (!quorum[index]) continue;
    peer.progress.incarnation = quorum[index]->incarnation;
    peer.progress.contact_time = state_.now;
    admit_follower(peer.progress);
  }
}

void Followers::update_members() {
  const Configuration& configuration = state_.get_configuration();
  for (size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    if (!is_member(configuration, index)) {
      peer = {};
    } else if (peer.added_version !=
               configuration.replicas(index).added_version()) {
      peer = {.added_version = configuration.replicas(index).added_version(),
              .sent_index = state_.log.get_last().index - 1};
    }
    peer.is_voter = is_voter(configuration, index);
  }
}

uint64_t Followers::get_min_sent_index() const {
  uint64_t sent_index = state_.log.get_last().index;
  for (size_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    if (index != state_.self_index && peer.added_version &&
        peer.progress.is_reachable && !peer.progress.is_disk_stalled) {
      sent_index = std::min(sent_index, peer.sent_index);
    }
  }
  return sent_index;
}

uint64_t Followers::request_round() {
  is_round_requested_ = true;
  return round_ + 1;
}

bool Followers::has_long_round_trip() const {
  const auto is_near = [this](const Progress& progress) {
    return progress.is_reachable &&
           progress.round_trip < state_.timing.long_round_trip;
  };
  return !get_quorum_value(state_.get_majority(), is_near);
}

void Followers::request_campaign(size_t member_index) {
  peers_[member_index].must_campaign = true;
  request_round();
}

void Followers::admit_follower(Progress& progress) {
  progress.is_admitted = true;
  progress.recovery_index = state_.log.get_last().index;
  request_round();
}

void Followers::update_progress() {
  Progress& self = peers_[state_.self_index].progress;
  self.match_index = state_.log.get_durable_index();
  self.answered_round = UINT64_MAX;
  self.contact_time = state_.now;
  const uint64_t answered_round =
      get_quorum_value(state_.get_majority(), &Progress::answered_round);
  confirmed_round_ =
      std::max(confirmed_round_, std::min(answered_round, round_ + 1));
  for (Peer& peer : peers_) {
    Progress& progress = peer.progress;
    if (!progress.is_admitted && progress.incarnation != 0 &&
        confirmed_round_ >= progress.admission_round) {
      COUNT_EVENT("raft.follower_admitted");
      admit_follower(progress);
    }
  }
}

void Followers::send_requests() {
  if (state_.now >= heartbeat_time_) {
    heartbeat_time_ = state_.now + state_.timing.heartbeat_interval;
    timed_round_ = request_round();
  }
  if (std::exchange(is_round_requested_, false)) ++round_;
  // A follower that truncates its log for this leader must leave a durable log
  // somewhere that is more complete, or none might reach the watermark.
  const bool can_append = state_.log.get_durable_index() >= first_index_;
  paced_append_time_ = kNoDeadline;
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (index == state_.self_index || !peers_[index].added_version) continue;
    send_heartbeat(index);
    while (can_append && send_append(index)) {
    }
  }
}

void Followers::send_heartbeat(size_t member_index) {
  Peer& peer = peers_[member_index];
  const Progress& progress = peer.progress;
  if (peer.is_heartbeat_in_flight ||
      peer.sent_round >= (progress.is_reachable ? round_ : timed_round_)) {
    return;
  }
  peer.is_heartbeat_in_flight = true;
  peer.heartbeat_send_time = state_.now;
  peer.sent_round = round_;
  wire::Heartbeat& heartbeat =
      *state_.add_request(member_index, round_).message.mutable_heartbeat();
  heartbeat.set_must_campaign(std::exchange(peer.must_campaign, false));
  if (progress.is_admitted && progress.is_recovering) {
    heartbeat.set_follower_incarnation(progress.incarnation);
    heartbeat.set_recovery_index(progress.recovery_index);
  }
}

bool Followers::admit_paced_append(const Peer& peer) {
  if (state_.log.get_size_after(peer.progress.match_index) >=
      state_.log.get_size_after(peer.sent_index) + kMaxPacedSize) {
    return false;
  }
  const TimePoint send_time = peer.append_time + kPacedAppendInterval;
  if (state_.now >= send_time) return true;
  paced_append_time_ = std::min(paced_append_time_, send_time);
  return false;
}

bool Followers::send_append(size_t member_index) {
  Peer& peer = peers_[member_index];
  const Log& log = state_.log;
  const bool is_compacted = peer.sent_index < log.get_terms().get_base().index;
  const bool is_pipelined =
      !peer.is_probing && peer.sent_index >= log.get_uncached_index();
  if (peer.append_count >= (is_pipelined ? kMaxAppendCount : 1) ||
      (!peer.is_probing && peer.sent_index == log.get_last().index) ||
      state_.now < peer.retry_time) {
    return false;
  }
  if (peer.append_count >= kMaxUnpacedAppendCount && !admit_paced_append(peer))
    return false;
  ++peer.append_count;
  peer.append_time = state_.now;
  PeerRequest& request = state_.add_request(member_index, peer.append_epoch);
  if (is_compacted) {
    request.message.mutable_snapshot();
  } else if (is_pipelined) {
    log.copy_entries(peer.sent_index, *request.message.mutable_append());
    state_.configurations.annotate_entries(*request.message.mutable_append());
    peer.sent_index = get_last_index(request.message.append());
  } else {
    encode_position(log.get_terms().get_position(peer.sent_index),
                    *request.message.mutable_append()->mutable_previous());
    if (!peer.is_probing) request.load_limit = log.get_uncached_index();
  }
  return true;
}

void Followers::handle_response(const PeerRequest& request,
                                const wire::Response* response) {
  Peer& peer = peers_[request.member_index];
  if (peer.added_version != request.get_member().added_version()) return;
  if (response != nullptr) record_contact(peer, *response);
  if (request.message.has_heartbeat()) {
    peer.is_heartbeat_in_flight = false;
    peer.progress.is_reachable = response != nullptr;
    if (response != nullptr) {
      const Duration round_trip = state_.now - peer.heartbeat_send_time;
      process_metrics.mutation_stages.heartbeat.record_duration(round_trip);
      peer.progress.round_trip =
          update_round_trip(peer.progress.round_trip, round_trip);
      peer.progress.answered_round = request.sequence;
      peer.progress.contact_time = state_.now;
      peer.progress.is_disk_stalled = response->is_disk_stalled();
      peer.progress.is_apply_lagging = response->is_apply_lagging();
    }
    return;
  }
  --peer.append_count;
  if (request.sequence == peer.append_epoch) {
    handle_append_response(peer, response);
  }
}

void Followers::record_contact(Peer& peer, const wire::Response& response) {
  Progress& progress = peer.progress;
  if (response.incarnation() != progress.incarnation) {
    if (progress.incarnation != 0) {
      COUNT_EVENT("raft.follower_restarted");
      restart_probing(peer, state_.log.get_last().index);
    }
    progress = {.incarnation = response.incarnation(),
                .admission_round = request_round()};
  }
  progress.is_recovering &= response.is_recovering();
  progress.is_admitted |= !progress.is_recovering;
  progress.match_index =
      std::max(progress.match_index,
               std::min(response.match_index(), state_.log.get_last().index));
}

void Followers::restart_probing(Peer& peer, uint64_t sent_index) {
  ++peer.append_epoch;
  peer.is_probing = true;
  peer.sent_index = sent_index;
}

void Followers::handle_append_response(Peer& peer,
                                       const wire::Response* response) {
  const Log& log = state_.log;
  if (response == nullptr || response->outcome() == wire::Response::REFUSED) {
    restart_probing(peer, log.get_last().index);
    peer.retry_time = state_.now + state_.timing.heartbeat_interval;
  } else if (response->outcome() == wire::Response::MISMATCH) {
    COUNT_EVENT("raft.append_mismatched");
    restart_probing(peer, log.get_terms().find_last_index(
                              decode_position(response->hint())));
  } else {
    peer.is_probing = false;
    peer.sent_index = std::clamp(response->accepted_index(), peer.sent_index,
                                 log.get_last().index);
  }
}

}  // namespace arenafs::raft
