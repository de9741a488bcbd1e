package io.crosscut.externalclient;

import static io.crosscut.externalclient.DependencyContext.CARRIED_RETENTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext.PendingWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CarriedDependenciesTest {
  private static final long LEDGER = 1;
  private static final long AUDIT = 2;
  private static final long SETTLEMENTS = 3;
  private static final PositionDependency ENTRY = new PositionDependency(LEDGER, 0, 100);

  private final AtomicLong nowNanos = new AtomicLong();
  private final DependencyContext context = new DependencyContext(nowNanos::get);
  private long lastPosition = 100;

  @Test
  void eachOtherDestinationGetsACarriedDependencyOnce() {
    context.addDependency(ENTRY);

    assertThat(writeRecord(context, AUDIT)).contains(ENTRY);
    assertThat(writeRecord(context, AUDIT)).doesNotContain(ENTRY);
    assertThat(context.startWrite(createDestination(SETTLEMENTS)).getToken().dependencies())
        .as("a write that fails")
        .contains(ENTRY);
    assertThat(writeRecord(context, SETTLEMENTS)).contains(ENTRY);
    assertThat(writeRecord(context, SETTLEMENTS)).doesNotContain(ENTRY);
  }

  @Test
  void importerStoresACarriedDependencyAndNoWaitNeedsIt() {
    ItemDependency receipt = new ItemDependency(9, "receipt");
    context.addDependency(ENTRY);
    context.addDependency(receipt);
    writeRecord(context, AUDIT);
    writeRecord(context, SETTLEMENTS);
    PositionDependency settlement = new PositionDependency(SETTLEMENTS, 0, lastPosition);
    DependencyContext importer = new DependencyContext(nowNanos::get);

    importer.importToken(context.exportToken());

    assertThat(importer.getToken()).isEqualTo(context.getToken());
    for (String text :
        List.of(context.exportToken(), context.exportWaitToken(), importer.exportWaitToken())) {
      assertThat(WaitToken.decodeText(text).token().dependencies()).containsExactly(settlement);
    }
    assertThat(DependencyToken.decodeText(context.exportToken()).dependencies())
        .as("what a reader of stored tokens, or of an earlier release, gets")
        .contains(ENTRY, receipt, settlement);
    assertThat(writeRecord(importer, 4)).contains(ENTRY, receipt, settlement);
  }

  /** The tests of the Python library have the same text. */
  @Test
  void carriedDependenciesFollowARepeatedEntry() {
    DependencyToken token =
        new DependencyToken(
            List.of(new PositionDependency(3, 0, 7), new ItemDependency(9, "b")),
            true,
            List.of(ENTRY, new ItemDependency(9, "a")));

    assertThat(token.encodeText())
        .isEqualTo(
            "0AMAAAAAAAAAAwAHAAAAAAAAAAEAZAAAAAAAAAABAGQAAAAAAAAACQFiAAAAAAAAAAkBYQAAAAAAAAAJAWEzPMDt");
    assertThat(DependencyToken.decodeExportedText(token.encodeText())).isEqualTo(token);
  }

  @Test
  void writeToItsOwnLogReplacesACarriedDependency() {
    context.addDependency(ENTRY);
    writeRecord(context, AUDIT);

    writeRecord(context, LEDGER);

    assertThat(context.getToken().carriedDependencies()).doesNotContain(ENTRY);
  }

  @Test
  void processesThatExchangeTokensLetADependencyExpire() {
    DependencyContext peer = new DependencyContext(nowNanos::get);
    context.addDependency(ENTRY);
    for (int round = 0; round < 4; round++) {
      writeRecord(context, AUDIT);
      peer.importToken(context.exportToken());
      nowNanos.addAndGet(CARRIED_RETENTION.toNanos() * 2 / 3);
      writeRecord(peer, SETTLEMENTS);
      context.importToken(peer.exportToken());
    }

    assertThat(context.getToken().carriedDependencies()).doesNotContain(ENTRY);
    assertThat(peer.getToken().carriedDependencies()).doesNotContain(ENTRY);
  }

  @Test
  void manyItemsEvictNoPositionAndFitIntoAnHttpHeader() {
    context.addDependency(ENTRY);
    for (int index = 0; index < 5000; index++) {
      context.addDependency(new ItemDependency(9, "receipt-" + index));
      writeRecord(context, AUDIT);
    }

    assertThat(context.exportToken()).hasSizeLessThan(2000);
    assertThat(context.getToken().carriedDependencies()).contains(ENTRY);
    assertThat(writeRecord(context, SETTLEMENTS)).contains(ENTRY).hasSizeLessThan(1000);
  }

  /** Every record of a batch that a consumer forwards has them, until one is acknowledged. */
  @Test
  void itemsOfManyConsumedRecordsKeepAWriteSmall() {
    for (int index = 0; index < 500; index++) {
      context.addCarriedDependencies(
          DependencyToken.createToken(List.of(new ItemDependency(9, "receipt-" + index))),
          createDestination(AUDIT));
    }

    DependencyToken token = context.startWrite(createDestination(SETTLEMENTS)).getToken();

    assertThat(token.dependencies()).contains(new ItemDependency(9, "receipt-499"));
    assertThat(token.encodeBytes()).hasSizeLessThan(1100);
  }

  @Test
  void mergedTokensKeepTheHighestPositionAndTheNewestItems() {
    List<DependencyToken> tokens = new ArrayList<>();
    for (int index = 500; index > 0; index--) {
      tokens.add(
          DependencyToken.createToken(
              List.of(
                  new PositionDependency(LEDGER, 0, index),
                  new PositionDependency(AUDIT, 0, index),
                  new ItemDependency(9, "receipt-" + index))));
    }

    context.addCarriedDependencies(tokens, createDestination(AUDIT));

    assertThat(writeRecord(context, SETTLEMENTS))
        .contains(new PositionDependency(LEDGER, 0, 500), new ItemDependency(9, "receipt-1"))
        .doesNotContain(new ItemDependency(9, "receipt-500"))
        .noneMatch(dependency -> dependency.streamId() == AUDIT);
  }

  @Test
  void dependencyThatItsOwnLogHasReplacedIsNotCarriedByASlowerWrite() {
    context.addDependency(ENTRY);
    PendingWrite slowWrite = context.startWrite(createDestination(AUDIT));
    writeRecord(context, LEDGER);

    slowWrite.recordAcknowledgement(new PositionDependency(AUDIT, 0, 1));

    assertThat(context.getToken().carriedDependencies()).isEmpty();
  }

  @Test
  void writesShareAnEncodingUntilTheirTokenChanges() {
    WriteDestination settlements = createDestination(SETTLEMENTS);
    byte[] encoding = context.startWrite(settlements).getEncodedToken();
    assertThat(context.startWrite(settlements).getEncodedToken()).isSameAs(encoding);

    context.addCarriedDependencies(
        DependencyToken.createToken(List.of(ENTRY)), createDestination(AUDIT));
    assertThat(context.startWrite(settlements).getToken().dependencies()).containsExactly(ENTRY);

    nowNanos.addAndGet(CARRIED_RETENTION.toNanos() + 1);
    assertThat(context.startWrite(settlements).getEncodedToken()).isEqualTo(encoding);

    context.recordOmission();
    assertThat(context.startWrite(settlements).getToken().isComplete()).isFalse();
  }

  @Test
  void acknowledgementsOfOneBatchVisitItsTokenOnce() {
    AtomicLong visitCount = new AtomicLong();
    WriteDestination settlements =
        new WriteDestination(SETTLEMENTS, dependency -> visitCount.incrementAndGet() < 0);
    for (int streamId = 100; streamId < 200; streamId++) {
      context.addDependency(new PositionDependency(streamId, 0, 1));
    }
    List<PendingWrite> batch = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      batch.add(context.startWrite(settlements));
    }

    for (PendingWrite write : batch) {
      write.recordAcknowledgement(new PositionDependency(SETTLEMENTS, 0, ++lastPosition));
    }

    assertThat(visitCount).hasValueLessThanOrEqualTo(2 * 100);
    assertThat(context.getToken().dependencies())
        .containsExactly(new PositionDependency(SETTLEMENTS, 0, lastPosition));
  }

  /** Follows only the tokens of backed-up logs, as a closure does. */
  @Test
  void tokensOfBackedUpLogsLeadToEveryEarlierWrite() {
    for (long seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Set<Long> backedUp = new HashSet<>();
      random.longs(3, 0, 6).forEach(backedUp::add);
      DependencyContext writer = new DependencyContext(nowNanos::get);
      Map<PositionDependency, PendingWrite> unacknowledged = new HashMap<>();
      Map<PositionDependency, DependencyToken> tokens = new HashMap<>();
      List<PositionDependency> acknowledged = new ArrayList<>();
      for (int step = 1; step <= 40; step++) {
        PositionDependency position = new PositionDependency(random.nextInt(6), 0, step);
        PendingWrite write = writer.startWrite(createDestination(position.streamId()));
        tokens.put(position, write.getToken());
        unacknowledged.put(position, write);
        if (backedUp.contains(position.streamId())) {
          assertThat(computeClosure(write.getToken(), tokens, backedUp))
              .as("step %d of seed %d", step, seed)
              .containsAll(acknowledged);
        }
        for (PositionDependency sent : List.copyOf(unacknowledged.keySet())) {
          if (random.nextBoolean()) {
            unacknowledged.remove(sent).recordAcknowledgement(sent);
            if (backedUp.contains(sent.streamId())) {
              acknowledged.add(sent);
            }
          }
        }
      }
    }
  }

  private static Set<PositionDependency> computeClosure(
      DependencyToken token, Map<PositionDependency, DependencyToken> tokens, Set<Long> backedUp) {
    Set<PositionDependency> included = new HashSet<>();
    List<ExternalDependency> required = new ArrayList<>(token.dependencies());
    while (!required.isEmpty()) {
      PositionDependency end = (PositionDependency) required.remove(required.size() - 1);
      tokens.forEach(
          (position, stored) -> {
            if (backedUp.contains(end.streamId())
                && position.streamId() == end.streamId()
                && position.position() <= end.position()
                && included.add(position)) {
              required.addAll(stored.dependencies());
            }
          });
    }
    return included;
  }

  /** Returns the dependencies that the acknowledged write has stored. */
  private List<ExternalDependency> writeRecord(DependencyContext writer, long streamId) {
    PendingWrite write = writer.startWrite(createDestination(streamId));
    write.recordAcknowledgement(new PositionDependency(streamId, 0, ++lastPosition));
    return write.getToken().dependencies();
  }

  private static WriteDestination createDestination(long streamId) {
    return new WriteDestination(streamId, dependency -> dependency.streamId() == streamId);
  }
}
