package io.crosscut.kafka.source;

import static io.crosscut.kafkaclient.KafkaDependencies.TOKEN_HEADER;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.TestBackup;
import io.crosscut.kafka.broker.LogBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenReaderTest {
  private static final ExternalDependency FIRST = new PositionDependency(1, 0, 10);
  private static final ExternalDependency SECOND = new PositionDependency(2, 0, 20);

  private final TokenReader reader = new TokenReader();
  private final TestBackup.Tokens tokens = new TestBackup.Tokens();

  @Test
  void repeatedTokenIsDecodedOnceButEachUntrackedRecordCounts() throws IOException {
    SimpleRecord complete = createRecord(createHeader(FIRST, /* isComplete= */ true));
    SimpleRecord incomplete = createRecord(createHeader(SECOND, /* isComplete= */ false));
    SimpleRecord invalid = createRecord(new RecordHeader(TOKEN_HEADER, new byte[] {99}));

    readBatch("none", complete, incomplete, invalid, complete);
    readBatch("none", invalid, incomplete, complete);

    assertThat(tokens.dependencies).containsExactly(FIRST, SECOND);
    assertThat(tokens.untrackedCount).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "lz4", "snappy", "zstd"})
  void lastHeaderWithTheExactNameIsTheToken(String compression) throws IOException {
    Header first = createHeader(FIRST, /* isComplete= */ true);
    Header second = createHeader(SECOND, /* isComplete= */ true);

    readBatch(
        compression,
        createRecord(first, second, new RecordHeader("", null)),
        createRecord(first, new RecordHeader(TOKEN_HEADER, null)),
        createRecord(new RecordHeader("x" + TOKEN_HEADER, first.value())),
        new SimpleRecord(0, (byte[]) null, null));

    assertThat(tokens.dependencies).containsExactly(SECOND);
    assertThat(tokens.untrackedCount).isEqualTo(3);
  }

  @Test
  void compressedRecordIsNotCopiedToTheHeap() throws IOException {
    byte[] large = new byte[16 << 20];
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.zstd().build(),
            new SimpleRecord(
                0,
                large,
                large,
                new Header[] {
                  new RecordHeader("x", large), createHeader(FIRST, /* isComplete= */ true)
                }),
            createRecord(new RecordHeader(TOKEN_HEADER, large)),
            createRecord(createHeader(SECOND, /* isComplete= */ true)));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    reader.readTokens(LogBatch.parseBatches(batch.buffer()).getFirst(), tokens);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(large.length);
    assertThat(tokens.dependencies).containsExactly(FIRST, SECOND);
    assertThat(tokens.untrackedCount).isEqualTo(1);
  }

  @Test
  void tokensWithEqualChecksumsAreBothDecoded() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, ExternalDependency> dependenciesByChecksum = new HashMap<>();
    ExternalDependency earlier = null;
    ExternalDependency later = null;
    while (earlier == null) {
      later = new PositionDependency(random.nextLong(), 0, 1);
      CRC32C checksum = new CRC32C();
      checksum.update(createHeader(later, /* isComplete= */ true).value());
      earlier = dependenciesByChecksum.put(checksum.getValue(), later);
    }

    readBatch(
        "none",
        createRecord(createHeader(earlier, /* isComplete= */ true)),
        createRecord(createHeader(later, /* isComplete= */ true)));

    assertThat(tokens.dependencies).containsExactly(earlier, later);
  }

  private void readBatch(String compression, SimpleRecord... records) throws IOException {
    MemoryRecords batch = MemoryRecords.withRecords(Compression.of(compression).build(), records);
    reader.readTokens(LogBatch.parseBatches(batch.buffer()).getFirst(), tokens);
  }

  private static SimpleRecord createRecord(Header... headers) {
    return new SimpleRecord(0, new byte[3], new byte[200], headers);
  }

  private static Header createHeader(ExternalDependency dependency, boolean isComplete) {
    return new RecordHeader(
        TOKEN_HEADER, new DependencyToken(List.of(dependency), isComplete).encodeBytes());
  }
}
