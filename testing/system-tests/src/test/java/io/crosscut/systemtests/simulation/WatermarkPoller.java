package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.Watermark;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads the watermark continuously with the production reader, and has each reading checked. */
final class WatermarkPoller {
  private static final Duration MAX_WAIT = Duration.ofMillis(150);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private final Platform platform;
  private final PromiseChecker checker;
  private final WatermarkReader reader;
  private final TokenChecker tokenChecker;

  /** Is called at the start of each read, and returns the listener of its result. */
  private final Supplier<Consumer<WatermarkReader.Reading>> listenerFactory;

  WatermarkPoller(
      Platform platform,
      ClusterConfig config,
      PromiseChecker checker,
      Supplier<Consumer<WatermarkReader.Reading>> listenerFactory) {
    this.platform = platform;
    this.checker = checker;
    this.listenerFactory = listenerFactory;
    reader = new WatermarkReader(platform, config);
    tokenChecker = new TokenChecker(platform, checker, config);
  }

  void readWatermark() {
    Watermark announced = checker.getAnnouncedWatermark();
    int timeline = checker.getSavedTimeline();
    Consumer<WatermarkReader.Reading> listener = listenerFactory.get();
    long awaitedEpoch = platform.random().nextBoolean() ? announced.epoch() + 1 : 0;
    // The check runs in a task of its own, because the future would swallow its exception.
    var _ =
        reader
            .readWatermark(awaitedEpoch, MAX_WAIT)
            .whenComplete(
                (reading, failure) ->
                    platform
                        .loop()
                        .execute(
                            () -> {
                              if (reading != null) {
                                checker.checkReading(
                                    reading,
                                    announced,
                                    timeline,
                                    platform.clock().getMonotonicNanos());
                                tokenChecker.checkReading(reading);
                                listener.accept(reading);
                              } else if (!(failure.getCause() instanceof IOException)) {
                                throw new AssertionError("the reader failed: " + failure, failure);
                              }
                              platform
                                  .loop()
                                  .schedule(
                                      platform.random().nextLong(MAX_DELAY_NANOS),
                                      this::readWatermark);
                            }));
  }
}
