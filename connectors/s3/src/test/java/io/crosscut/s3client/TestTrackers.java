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
    return new S3Tracker(
        Map.of("bootstrap.servers", bootstrapServers),
        Set.of(bucket),
        DependencyContext::getCurrent,
        ACKNOWLEDGEMENT_TIMEOUT);
  }
}
