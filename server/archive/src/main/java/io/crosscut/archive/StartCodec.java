package io.crosscut.archive;

import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.protocol.frame.SequenceId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Front coding of a generation's starts: each omits the first layers that it shares with its
 * predecessor. Every start of a growing state extends the previous one, so the index would
 * otherwise grow with the square of the time.
 */
final class StartCodec {
  /** Release 3.0.0 cannot read an index with a shared layer, so short chains are stored whole. */
  private static final int MIN_SHARED_LAYER_COUNT = 128;

  private StartCodec() {}

  static ArchiveIndex encodeStarts(ArchiveIndex index) {
    return replaceStarts(index, StartCodec::removeSharedLayers);
  }

  static ArchiveIndex decodeStarts(ArchiveIndex stored) {
    return replaceStarts(stored, StartCodec::addSharedLayers);
  }

  /** Returns each layer of {@code starts} at least once. */
  static Stream<SequenceId> streamLayers(List<ArchivedStart> starts) {
    return removeSharedLayers(starts).stream().flatMap(start -> start.layers().stream());
  }

  private static ArchiveIndex replaceStarts(
      ArchiveIndex index, UnaryOperator<List<ArchivedStart>> conversion) {
    return index.replaceContent(
        index.segments(),
        index.sequences().stream()
            .map(sequence -> sequence.withStarts(conversion.apply(sequence.starts())))
            .toList(),
        index.layers());
  }

  private static List<ArchivedStart> removeSharedLayers(List<ArchivedStart> starts) {
    List<ArchivedStart> encoded = new ArrayList<>();
    List<SequenceId> previous = List.of();
    for (ArchivedStart start : starts) {
      List<SequenceId> layers = start.layers();
      int count = 0;
      while (count < Math.min(previous.size(), layers.size())
          && previous.get(count).equals(layers.get(count))) {
        count++;
      }
      encoded.add(
          count < MIN_SHARED_LAYER_COUNT
              ? start
              : new ArchivedStart(
                  start.epoch(),
                  layers.subList(count, layers.size()),
                  start.manifestPack(),
                  count));
      previous = layers;
    }
    return encoded;
  }

  private static List<ArchivedStart> addSharedLayers(List<ArchivedStart> encoded) {
    List<ArchivedStart> starts = new ArrayList<>();
    List<SequenceId> previous = List.of();
    for (ArchivedStart start : encoded) {
      List<SequenceId> layers = new ArrayList<>(start.sharedLayerCount() + start.layers().size());
      layers.addAll(previous.subList(0, start.sharedLayerCount()));
      layers.addAll(start.layers());
      starts.add(
          new ArchivedStart(
              start.epoch(), Collections.unmodifiableList(layers), start.manifestPack()));
      previous = layers;
    }
    return starts;
  }
}
