package io.crosscut.externalclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext.PendingWrite;
import io.crosscut.externalclient.DependencyContext.Scope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DependencyContextTest {
  private static final ItemDependency RECEIPT = new ItemDependency(1, "receipt");
  private static final PositionDependency ROW = new PositionDependency(2, 1, 100);
  private static final PositionDependency MESSAGE = new PositionDependency(3, 0, 7);

  private final DependencyContext context = new DependencyContext();

  @Test
  void waitTokenKeepsTheTimeOfItsOldestDependencyUntilAWriteHasCarriedIt() throws Exception {
    context.addDependency(ROW);
    long observedAtMs = System.currentTimeMillis();
    Thread.sleep(5);
    context.addDependency(RECEIPT);

    WaitToken.Period period = exportPeriod();
    assertThat(period.startMs()).isPositive().isLessThanOrEqualTo(observedAtMs);
    assertThat(period.endMs()).isGreaterThan(observedAtMs);

    context.startWrite().recordAcknowledgement(MESSAGE);
    assertThat(exportPeriod().startMs()).isGreaterThan(observedAtMs);
  }

  @Test
  void waitTokenHasNoStartUntilAWriteHasCarriedItsImports() {
    PendingWrite earlierWrite = context.startWrite();
    context.importToken(DependencyToken.createToken(List.of(ROW)).encodeText());
    earlierWrite.recordAcknowledgement(MESSAGE);
    assertThat(exportPeriod().startMs()).isZero();

    context.startWrite().recordAcknowledgement(MESSAGE);

    assertThat(exportPeriod().startMs()).isPositive();
  }

  @Test
  void provisionalOmissionEndsWithItsReadOrAWrite() {
    Object read = new Object();
    context.recordProvisionalOmission(read);
    assertThat(context.getToken().isComplete()).isFalse();
    context.withdrawOmission(read);
    assertThat(context.getToken().isComplete()).isTrue();

    context.recordProvisionalOmission(read);
    PendingWrite earlierWrite = context.startWrite();
    context.recordProvisionalOmission(read);
    earlierWrite.recordAcknowledgement(ROW);
    assertThat(context.getToken().isComplete()).isFalse();
    context.startWrite().recordAcknowledgement(MESSAGE);
    assertThat(context.getToken().isComplete()).isTrue();
  }

  private WaitToken.Period exportPeriod() {
    return WaitToken.decodeText(context.exportWaitToken()).period().orElseThrow();
  }

  @Test
  void acknowledgedWriteReplacesOnlyWhatItCarried() {
    context.addDependency(RECEIPT);
    context.addDependency(ROW);
    PendingWrite write = context.startWrite();
    PositionDependency laterRow = new PositionDependency(2, 1, 101);
    ItemDependency laterReceipt = new ItemDependency(1, "later");
    context.addDependency(laterRow);
    context.addDependency(laterReceipt);

    write.recordAcknowledgement(MESSAGE);

    assertThat(write.getToken().dependencies()).containsExactly(ROW, RECEIPT);
    assertThat(context.getToken().dependencies()).containsExactly(laterRow, MESSAGE, laterReceipt);
  }

  @Test
  void tokenStaysIncompleteUntilAWriteHasCarriedEveryOmission() {
    context.recordOmission();
    PendingWrite first = context.startWrite();
    context.recordOmission();
    first.recordAcknowledgement(ROW);
    PendingWrite second = context.startWrite();
    second.recordAcknowledgement(MESSAGE);

    assertThat(first.getToken().isComplete()).isFalse();
    assertThat(second.getToken().isComplete()).isFalse();
    assertThat(context.getToken().isComplete()).isTrue();
  }

  @Test
  void fullContextMarksItsTokenAndRecoversWithTheNextWrite() {
    context.addDependency(ROW);
    for (int index = 0; index < 10_000; index++) {
      context.addDependency(new ItemDependency(1, "receipt-" + index));
    }
    PositionDependency laterRow = new PositionDependency(2, 1, 101);
    context.addDependency(laterRow);
    PendingWrite write = context.startWrite();
    assertThat(write.getToken().isComplete()).isFalse();
    assertThat(write.getToken().dependencies()).contains(laterRow);
    assertThat(write.getToken().encodeBytes())
        .hasSizeLessThanOrEqualTo(DependencyContext.MAX_DEPENDENCY_BYTES);

    write.recordAcknowledgement(MESSAGE);
    context.addDependency(RECEIPT);

    assertThat(context.getToken().isComplete()).isTrue();
    assertThat(context.getToken().dependencies()).containsExactly(MESSAGE, RECEIPT);
  }

  @Test
  void importCarriesDependenciesAndOmissions() {
    DependencyContext importer = new DependencyContext();
    context.addDependency(ROW);
    context.recordOmission();
    importer.importToken(context.exportToken());
    assertThat(importer.getToken()).isEqualTo(context.getToken());
  }

  @Test
  void scopeAppliesToItsThreadUntilItIsClosed() {
    DependencyContext processContext = DependencyContext.getCurrent();
    try (Scope scope = context.makeCurrent()) {
      assertThat(DependencyContext.getCurrent()).isSameAs(context);
      assertThat(
              CompletableFuture.supplyAsync(
                      DependencyContext::getCurrent, task -> new Thread(task).start())
                  .join())
          .isSameAs(processContext);
    }
    assertThat(DependencyContext.getCurrent()).isSameAs(processContext);
  }
}
