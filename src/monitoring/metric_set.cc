#include "monitoring/metric_set.h"

#include <prometheus/text_serializer.h>

#include <cmath>

namespace arenafs {

using prometheus::MetricType;

void MetricSet::add_gauge(const char* name, const char* help, double value,
                          Labels labels) {
  add_sample(name, help, MetricType::Gauge, std::move(labels)).gauge.value =
      value;
}

void MetricSet::add_counter(const char* name, const char* help, double value,
                            Labels labels) {
  add_sample(name, help, MetricType::Counter, std::move(labels)).counter.value =
      value;
}

void MetricSet::add_histogram(const char* name, const char* help,
                              const LatencyHistogram& histogram,
                              Labels labels) {
  auto& sample =
      add_sample(name, help, MetricType::Histogram, std::move(labels))
          .histogram;
  sample.sample_sum = to_seconds(histogram.get_total_duration());
  for (const uint64_t count : histogram.get_counts()) {
    sample.sample_count += count;
    sample.bucket.push_back(
        {sample.sample_count,
         to_seconds(LatencyHistogram::get_upper_bound(sample.bucket.size()))});
  }
  sample.bucket.back().upper_bound = INFINITY;
}

std::string MetricSet::format_text(const Labels& common_labels) const {
  std::vector<prometheus::MetricFamily> families = families_;
  for (prometheus::MetricFamily& family : families) {
    for (prometheus::ClientMetric& sample : family.metric) {
      sample.label.insert(sample.label.begin(), common_labels.begin(),
                          common_labels.end());
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

prometheus::ClientMetric& MetricSet::add_sample(const char* name,
                                                const char* help,
                                                MetricType type,
                                                Labels labels) {
  if (families_.empty() || families_.back().name != name) {
    families_.push_back({.name = name, .help = help, .type = type});
  }
  prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

}  // namespace arenafs
