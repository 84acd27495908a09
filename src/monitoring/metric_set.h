#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "base/metrics.h"

namespace arenafs {

// The samples of one scrape. Those of one name must be added consecutively.
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add_gauge(const char* name, const char* help, double value,
                 Labels labels = {});
  void add_counter(const char* name, const char* help, double value,
                   Labels labels = {});
  void add_histogram(const char* name, const char* help,
                     const LatencyHistogram& histogram, Labels labels = {});

  // Returns the Prometheus text format, with `common_labels` on every sample.
  std::string format_text(const Labels& common_labels) const;

 private:
  prometheus::ClientMetric& add_sample(const char* name, const char* help,
                                       prometheus::MetricType type,
                                       Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace arenafs
