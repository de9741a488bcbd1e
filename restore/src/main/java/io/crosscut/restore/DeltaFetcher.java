package io.crosscut.restore;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.catalog.Futures;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.CatalogProtocol.StoredFrames;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Reads one source's deltas in order, with several requests in flight, from any node that has them.
 */
final class DeltaFetcher {
  /** One step of the sequence: frames of a delta, or the delta's end if {@code frames} is null. */
  private record Step(DeltaManifest manifest, @Nullable Future<List<Frame>> frames) {}

  private static final int FRAMES_PER_REQUEST = 16;
  private static final int MAX_STEPS_IN_FLIGHT = 8;

  private final CatalogClient catalog;
  private final ExecutorService threads;
  private final String source;
  private final int rotation;
  private final DeltaApplier applier;
  private final Deque<Step> steps = new ArrayDeque<>();

  /** {@code rotation} selects the node that this fetcher asks first. */
  DeltaFetcher(
      CatalogClient catalog,
      ExecutorService threads,
      String source,
      int rotation,
      DeltaApplier applier) {
    this.catalog = catalog;
    this.threads = threads;
    this.source = source;
    this.rotation = rotation;
    this.applier = applier;
  }

  void applyDeltasThrough(long lastEpoch) throws IOException {
    for (long epoch = 1; epoch <= lastEpoch; ) {
      for (Delta delta : catalog.readDeltas(rotation, source, epoch, lastEpoch)) {
        requestDelta(delta.manifest());
        epoch++;
      }
    }
    while (!steps.isEmpty()) {
      applyOldestStep();
    }
  }

  private void requestDelta(DeltaManifest manifest) throws IOException {
    Map<FrameSetId, Integer> frameCounts = manifest.listFrameCounts();
    frameCounts.remove(manifest.getManifestSet());
    for (Map.Entry<FrameSetId, Integer> set : frameCounts.entrySet()) {
      for (int index = 0; index < set.getValue(); index += FRAMES_PER_REQUEST) {
        ReadFrames range =
            new ReadFrames(
                new SequenceId(source, 1, 1, 0),
                manifest.getEpoch(),
                set.getKey(),
                index,
                Math.min(FRAMES_PER_REQUEST, set.getValue() - index));
        addStep(new Step(manifest, threads.submit(() -> readRange(range))));
      }
    }
    addStep(new Step(manifest, null));
  }

  private void addStep(Step step) throws IOException {
    steps.addLast(step);
    if (steps.size() > MAX_STEPS_IN_FLIGHT) {
      applyOldestStep();
    }
  }

  private void applyOldestStep() throws IOException {
    Step step = steps.removeFirst();
    if (step.frames() == null) {
      applier.finishDelta(step.manifest());
    } else {
      for (Frame frame : Futures.awaitResult(step.frames())) {
        applier.applyFrame(frame);
      }
    }
  }

  private List<Frame> readRange(ReadFrames range) throws IOException {
    List<Frame> frames = new ArrayList<>();
    while (frames.size() < range.count()) {
      ReadFrames rest =
          new ReadFrames(
              new SequenceId(source, 1, 1, 0),
              range.epoch(),
              range.set(),
              range.firstIndex() + frames.size(),
              range.count() - frames.size());
      frames.addAll(
          catalog
              .queryAnyNode(
                  rotation,
                  rest,
                  StoredFrames.class,
                  answer ->
                      !answer.frames().isEmpty()
                          && answer.frames().stream().allMatch(Frames::hasValidChecksum),
                  "a frame of epoch " + range.epoch() + " of source " + source)
              .frames());
    }
    return frames;
  }
}
