package io.crosscut.standby.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.Retention;
import io.crosscut.standby.StandbyFixture;
import io.crosscut.standby.scrub.Scrubber;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A standby with the floor at cut 8 and a hold on cut 3 serves a base. */
final class ReadGraceTest {
  @ParameterizedTest
  @CsvSource({"3, false", "5, true", "8, false"})
  void onlyAReadOfAnObsoleteBaseDelaysDeletion(long baseEpoch, boolean isDelayExpected) {
    StandbyFixture standby = new StandbyFixture();
    standby.saveCuts(10);
    standby.writer.getMetadata().adoptRetention(new Retention(1, 8, List.of(3L), List.of()));
    standby.finishWrites();
    ReadService reads =
        new ReadService(
            standby.platform,
            standby.layout,
            standby.writer,
            new Scrubber(standby.platform, standby.layout, standby.writer));

    reads.readFrames(
        new ReadFrames(
            StandbyFixture.FIRST.getBaseAt(baseEpoch), 1, FrameSetId.forManifest(1, 1), 0, 1),
        _ -> {});

    assertThat(reads.isReadingExpiredData()).isEqualTo(isDelayExpected);
  }
}
