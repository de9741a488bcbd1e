package io.crosscut.s3client;

import io.crosscut.externalclient.DependencyContext;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Builds S3 clients whose requests take part in causally closed cuts. Thread-safe; a process needs
 * one.
 *
 * <pre>{@code
 * S3Tracker tracker = new S3Tracker(Map.of("bootstrap.servers", "k1:9092"), Set.of("receipts"));
 * S3Client s3 = tracker.buildClient(S3Client.builder());
 * }</pre>
 */
public final class S3Tracker implements AutoCloseable {
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(2);

  private final Map<String, BucketNames> buckets;
  private final Supplier<DependencyContext> contexts;
  private final JournalPublisher journal;

  /**
   * Creates a tracker that uses {@link DependencyContext#getCurrent}.
   *
   * @param kafkaProperties producer settings for the cluster that has the journal topics
   * @param buckets those that are backed up; requests to others stay unchanged
   */
  public S3Tracker(Map<String, ?> kafkaProperties, Set<String> buckets) {
    this(kafkaProperties, buckets, DependencyContext::getCurrent);
  }

  /** Creates a tracker that calls {@code contexts} once for each request, on its thread. */
  public S3Tracker(
      Map<String, ?> kafkaProperties, Set<String> buckets, Supplier<DependencyContext> contexts) {
    this(kafkaProperties, buckets, contexts, ACKNOWLEDGEMENT_TIMEOUT);
  }

  S3Tracker(
      Map<String, ?> kafkaProperties,
      Set<String> buckets,
      Supplier<DependencyContext> contexts,
      Duration acknowledgementTimeout) {
    this.buckets = buckets.stream().collect(Collectors.toMap(name -> name, BucketNames::new));
    this.contexts = contexts;
    journal = new JournalPublisher(kafkaProperties, acknowledgementTimeout);
  }

  /** Builds a client with the settings of {@code builder} and the tracking interceptor. */
  public S3Client buildClient(S3ClientBuilder builder) {
    TrackingInterceptor interceptor = new TrackingInterceptor(buckets, contexts, journal);
    ClientOverrideConfiguration original = builder.overrideConfiguration();
    try {
      S3Client client =
          builder
              .overrideConfiguration(
                  original.toBuilder()
                      .addExecutionInterceptor(interceptor)
                      .addExecutionInterceptor(new LookupInterceptor())
                      .build())
              .build();
      interceptor.setClient(client);
      return client;
    } finally {
      builder.overrideConfiguration(original);
    }
  }

  /** Sends the queued journal entries, for at most 10 seconds. Does not close the clients. */
  @Override
  public void close() {
    journal.close();
  }
}
