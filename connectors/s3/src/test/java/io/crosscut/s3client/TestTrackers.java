package io.crosscut.s3client;

import io.crosscut.externalclient.DependencyContext;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** Creates trackers whose results do not depend on the speed of the broker. */
public final class TestTrackers {
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMinutes(2);

  private TestTrackers() {}

  public static S3Tracker createTracker(String bootstrapServers, String bucket) {
    return createTracker(Map.of("bootstrap.servers", bootstrapServers), bucket);
  }

  public static S3Tracker createTracker(Map<String, ?> kafkaProperties, String bucket) {
    return new S3Tracker(
        kafkaProperties, Set.of(bucket), DependencyContext::getCurrent, ACKNOWLEDGEMENT_TIMEOUT);
  }
}
