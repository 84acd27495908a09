#include "raft/witness/witness_quorum.h"

namespace arenafs::raft {
namespace {

// Returns the merged answers for each of `witnesses` that has any.
std::vector<Watermark> collect_values(const WitnessList& witnesses,
                                      std::span<const WitnessAnswer> answers,
                                      bool counts_copies) {
  std::vector<Watermark> values;
  for (const Configuration::Witness& witness : witnesses) {
    std::optional<Watermark> value;
    for (const WitnessAnswer& answer : answers) {
      const bool is_copy = answer.witness.storage_id != witness.storage_id();
      if (answer.witness.uuid == witness.uuid() &&
          (counts_copies || !is_copy)) {
        value = merge_watermarks(value.value_or(Watermark()), answer.value);
      }
    }
    if (value) values.push_back(*value);
  }
  return values;
}

// Lowers `watermark` to what `quorum_size` of `values` reach.
void limit_to_quorum(std::vector<Watermark> values, size_t quorum_size,
                     Watermark& watermark) {
  const auto limit = values.end() - static_cast<ptrdiff_t>(quorum_size);
  std::ranges::nth_element(values, limit, {}, &Watermark::claimed_term);
  watermark.claimed_term =
      std::min(watermark.claimed_term, limit->claimed_term);
  std::ranges::nth_element(values, limit, {}, &Watermark::position);
  if (limit->position < watermark.position) {
    watermark = {watermark.claimed_term, limit->position, limit->may_lag};
  }
}

std::optional<Watermark> find_quorum_value(
    const Configuration& configuration, std::span<const WitnessAnswer> answers,
    Watermark value, bool is_raise, bool is_fallback) {
  if (configuration.witnesses().empty()) return std::nullopt;
  for (const WitnessList* witnesses :
       {&configuration.witnesses(), &configuration.previous_witnesses()}) {
    if (witnesses->empty()) continue;
    const size_t count = witnesses->size();
    const size_t quorum_size =
        is_raise || is_fallback ? (count + 1) / 2 : count / 2 + 1;
    std::vector<Watermark> values =
        collect_values(*witnesses, answers, /*counts_copies=*/is_fallback);
    if (values.size() < quorum_size) return std::nullopt;
    if (is_raise) limit_to_quorum(std::move(values), quorum_size, value);
  }
  return value;
}

}  // namespace

WatermarkResponse evaluate_answers(const Configuration& configuration,
                                   std::span<const WitnessAnswer> answers,
                                   bool is_raise) {
  Watermark highest;
  for (const WitnessAnswer& answer : answers) {
    highest = merge_watermarks(highest, answer.value);
  }
  return {find_quorum_value(configuration, answers, highest, is_raise,
                            /*is_fallback=*/false),
          find_quorum_value(configuration, answers, highest, is_raise,
                            /*is_fallback=*/true),
          highest};
}

}  // namespace arenafs::raft
