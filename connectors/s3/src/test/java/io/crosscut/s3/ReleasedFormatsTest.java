package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Listing;
import io.crosscut.s3.log.MarkerNode.Progress;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The encoders of commit 8636c883 have written these bytes. Every later release must read them. */
class ReleasedFormatsTest {
  private static final String POSITION =
      "0100000000000000030000000000000004000000000000000500000000000000100000000000000007";
  private static final String NODE =
      "0100000000000000020000000000000009000000000000001500000000000000160000000000"
          + "000005000000000000001700000000000000100000000000000018000000000000000710d001"
          + "000000000000000100015ffb2b260400036b65790276310000000000000017030001036f6c64"
          + "02763200000000000000140001";

  @Test
  void positionWithoutStreamIdsIsRead() {
    assertThat(S3Position.decodePosition(new Position(HexFormat.of().parseHex(POSITION))))
        .isEqualTo(new S3Position(new Link(3, 4), 5, 16, 7, 0, 0, null));
  }

  @Test
  void nodeOfFormat1IsRead() throws Exception {
    MarkerNode node = MarkerNode.decodeNode(HexFormat.of().parseHex(NODE));

    assertThat(node.parent()).isEqualTo(new Link(2, 9));
    assertThat(node.progress())
        .isEqualTo(new Progress(21, 22, 5, 23, new Listing(16, 24, 7), null, false, null));
    assertThat(node.entries())
        .containsExactly(
            new Entry(new ObjectVersion("key", "v1", 23, 3, false), false),
            new Entry(new ObjectVersion("old", "v2", 20, 0, true), true));
    assertThat(node.dependencies().dependencies()).containsExactly(new PositionDependency(1, 0, 1));
    assertThat(node.untrackedCount()).isEqualTo(4);
  }
}
