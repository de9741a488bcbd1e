package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.coordinator.ClosedCuts.ClosedCut;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.marker.ClosureFindings;
import java.io.IOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClosedCutsTest {
  private static final int STREAM_COUNT = 4096;

  /** A position and the header of its array, with compressed references. */
  private static final int POSITION_BYTES = 32;

  @ParameterizedTest
  @CsvSource({"0, 500", "1, 40"})
  void backlogStaysWithinItsHeapLimit(int positionLength, int minMarkerCount) throws IOException {
    List<Position> positions =
        Collections.nCopies(STREAM_COUNT, new Position(new byte[positionLength]));
    ClosedCuts cuts = ClosedCuts.EMPTY;
    for (long epoch = 1; epoch <= 600; epoch++) {
      ClosedMarker closed =
          new ClosedMarker(
              1, epoch, new Marker(epoch, positions), 1, ClosureFindings.NONE, 0, null);
      cuts = cuts.appendCut(new ClosedCut(epoch, Map.of("bus", closed), Map.of("bus", 0L), null));
    }

    List<ClosedMarker> markers =
        BinaryCodec.decode(BinaryCodec.encode(cuts, ClosedCuts.class), ClosedCuts.class)
            .listMarkers("bus", 1, 0);

    Set<Position> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    markers.forEach(closed -> objects.addAll(closed.marker().positions()));
    long referenceBytes = (long) markers.size() * STREAM_COUNT * Integer.BYTES;
    assertThat(referenceBytes + (long) objects.size() * POSITION_BYTES)
        .isLessThanOrEqualTo(ClosedCuts.MAX_BYTES);
    assertThat(markers.size()).isGreaterThan(minMarkerCount);
  }

  /** An agent with an empty directory can continue only from the first unshipped epoch. */
  @Test
  @KnownBug(ids = "KB1035", failure = "first epoch of the retained markers")
  void longBacklogStartsAfterTheShippedEpoch() {
    List<Position> positions = List.of(new Position(new byte[32 << 10]));
    ClosedCuts cuts = ClosedCuts.EMPTY;
    for (long epoch = 1; epoch <= 300; epoch++) {
      ClosedMarker closed =
          new ClosedMarker(
              1, epoch, new Marker(epoch, positions), 1, ClosureFindings.NONE, 0, null);
      cuts = cuts.appendCut(new ClosedCut(epoch, Map.of("bus", closed), Map.of("bus", 0L), null));
    }

    assertThat(cuts.listMarkers("bus", 1, 0).getFirst().firstEpoch())
        .as("first epoch of the retained markers")
        .isEqualTo(1);
  }
}
