package io.crosscut.monitor;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.jspecify.annotations.Nullable;

/**
 * The values of one scrape. Each scrape has a new registry, so no outdated series survives, and
 * nothing is measured between scrapes.
 */
final class Meters {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  Meters(ClusterConfig config, NodeConfig node) {
    ScrapeTargets.getLabels(config, node)
        .forEach((name, value) -> registry.config().commonTags(name, value));
  }

  /** Adds a series unless {@code value} is null. {@code labels} alternates names and values. */
  void addGauge(String name, String description, @Nullable Number value, String... labels) {
    if (value != null) {
      Gauge.builder(name, () -> value).description(description).tags(labels).register(registry);
    }
  }

  void addFlag(String name, String description, boolean value, String... labels) {
    addGauge(name, description, value ? 1 : 0, labels);
  }

  void addCounter(String name, String description, long value) {
    FunctionCounter.builder(name, registry, _ -> value).description(description).register(registry);
  }

  void addMeters(MeterBinder binder) {
    binder.bindTo(registry);
  }

  String formatText() {
    return registry.scrape(CONTENT_TYPE);
  }
}
