package io.crosscut.protocol.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Proof;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.protocol.marker.ClosureFindings;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An acknowledged break has the missing dependencies of an external source's cut. */
class MissingDependencyWaiverTest {
  private static final long ACKNOWLEDGED_EPOCH = 10;

  @Test
  void sameDependenciesOfALaterCutAreWaivedAndNoOthers() {
    assertThat(isWaived(createFindings(100, 200), createFindings(200))).isTrue();
    assertThat(isWaived(createFindings(100, 200), createFindings(200, 100))).isTrue();
    assertThat(isWaived(createFindings(100, 200), createFindings(100, 150))).isFalse();
  }

  @Test
  void dependenciesWithoutAHashAreNeverWaived() {
    ClosureFindings many = createFindings(LongStream.range(0, 40).toArray());
    ClosureFindings withoutHashes = new ClosureFindings(0, 1, "position 100", List.of());

    assertThat(isWaived(many, many)).isFalse();
    assertThat(isWaived(withoutHashes, withoutHashes)).isFalse();
  }

  private static boolean isWaived(ClosureFindings acknowledged, ClosureFindings later) {
    List<Proof> waived =
        LostProofs.mergeProofs(List.of(), acknowledged.listMissingProofs(ACKNOWLEDGED_EPOCH));
    return later.listMissingProofs(ACKNOWLEDGED_EPOCH + 5).stream()
        .allMatch(proof -> LostProofs.containsWrites(waived, ACKNOWLEDGED_EPOCH, proof));
  }

  private static ClosureFindings createFindings(long... positions) {
    ClosureFindings findings = ClosureFindings.NONE;
    for (long position : positions) {
      findings = findings.addMissingDependency(new PositionDependency(7, 1, position), "position");
    }
    return findings;
  }
}
