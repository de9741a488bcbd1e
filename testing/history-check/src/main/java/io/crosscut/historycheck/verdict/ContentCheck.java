package io.crosscut.historycheck.verdict;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.history.Event.Confirmation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Checks one restored cut: first from its content alone, then against its markers. */
final class ContentCheck {
  private final long epoch;
  private final CausalGraph graph;
  private final Findings findings;
  private final Map<ElementKey, Operation> visibleWrites = new HashMap<>();
  private final Map<String, Long> startOffsets = new HashMap<>();

  private ContentCheck(long epoch, CausalGraph graph, Findings findings) {
    this.epoch = epoch;
    this.graph = graph;
    this.findings = findings;
  }

  static void checkDump(
      long epoch,
      List<Element> dump,
      CausalGraph graph,
      CutSequence cuts,
      List<Confirmation> confirmations,
      SourceBreaks breaks,
      Findings findings) {
    var check = new ContentCheck(epoch, graph, findings);
    dump.forEach(check::addElement);
    confirmations.stream()
        .filter(confirmation -> confirmation.epoch() <= epoch)
        .forEach(confirmation -> check.checkConfirmation(confirmation, breaks));
    if (breaks.requiresClosure(epoch)) {
      check.checkAtomicity();
      check.checkClosure();
    }
    if (cuts.hasMarkers(epoch)) {
      graph
          .getVersionsByKey()
          .forEach((key, versions) -> check.compareWithMarkers(key, versions, cuts));
    }
  }

  private void addElement(Element element) {
    if (element.key().kind().equals(ElementKey.START_OFFSET)) {
      startOffsets.put(element.key().stream(), requireNonNull(element.offset()));
      return;
    }
    Operation write = graph.findWrite(element);
    findings.addCase(
        Check.UNEXPECTED_CONTENT,
        write != null && visibleWrites.put(element.key(), write) == null,
        () -> "cut %d has %s, which is duplicated or matches no write".formatted(epoch, element));
  }

  /** Checks the writes that the confirmed token names, and those that its reads returned. */
  private void checkConfirmation(Confirmation confirmation, SourceBreaks breaks) {
    for (String id : requireNonNullElse(confirmation.namedIds(), List.of(confirmation.id()))) {
      Operation operation = graph.getOperation(id);
      Stream.concat(
              Stream.of(operation), operation.getReply().observed().stream().map(graph::findWrite))
          .filter(write -> write != null && write.isAcknowledgedWrite())
          .filter(write -> !breaks.mayDropWrite(write, confirmation.epoch(), epoch))
          .forEach(
              write ->
                  findings.addCase(
                      Check.CONFIRMED_WRITE_NOT_RESTORED,
                      !isAbsent(write),
                      () ->
                          "cut %d confirmed the token of %s, but restored cut %d lacks %s"
                              .formatted(confirmation.epoch(), confirmation.id(), epoch, write)));
    }
  }

  private void checkAtomicity() {
    for (Operation write : graph.getOperations()) {
      List<Element> changes = write.request.changes();
      if (changes.size() > 1
          && changes.stream().anyMatch(change -> write.equals(visibleWrites.get(change.key())))) {
        findings.addCase(
            Check.PARTIAL_TRANSACTION,
            !isAbsent(write),
            () -> "cut %d has only some rows of %s".formatted(epoch, write));
      }
    }
  }

  private void checkClosure() {
    int[] firstContainingCut = new int[graph.getOperations().size()];
    Arrays.fill(firstContainingCut, Integer.MAX_VALUE);
    visibleWrites.values().forEach(write -> firstContainingCut[write.index] = 0);
    int[] excludingCutCount =
        graph.getOperations().stream().mapToInt(operation -> isAbsent(operation) ? 1 : 0).toArray();
    graph.checkClosure(
        Check.CONTENT_NOT_CLOSED, List.of(epoch), firstContainingCut, excludingCutCount, findings);
  }

  /**
   * Returns whether a change of {@code write} is missing, and nothing later can have replaced it.
   */
  private boolean isAbsent(Operation write) {
    return !isTrimmed(write)
        && write.request.changes().stream()
            .anyMatch(
                change -> {
                  Operation visible = visibleWrites.get(change.key());
                  return visible != null
                      ? visible.precedesWrite(write)
                      : graph.findWrite(new Element(change.key(), null, null)) == null;
                });
  }

  private boolean isTrimmed(Operation write) {
    Long offset = write.reply == null ? null : write.reply.offset();
    return offset != null && offset < startOffsets.getOrDefault(write.getStream(), 0L);
  }

  /** The key must show its last acknowledged write before the marker, or an unacknowledged one. */
  private void compareWithMarkers(
      ElementKey key, List<CausalGraph.Version> versions, CutSequence cuts) {
    if (!versions.stream().allMatch(version -> cuts.canLocateWrite(epoch, version.write()))) {
      return;
    }
    Operation expected =
        versions.stream()
            .filter(version -> cuts.containsWrite(epoch, version.write()))
            .max(Comparator.comparingLong(version -> version.write().getReply().position()))
            .filter(version -> version.content() != null && !isTrimmed(version.write()))
            .map(CausalGraph.Version::write)
            .orElse(null);
    Operation visible = visibleWrites.get(key);
    boolean unacknowledged =
        visible != null
            ? visible.reply == null
            : versions.stream()
                .anyMatch(version -> version.content() == null && version.write().reply == null);
    findings.addCase(
        Check.CONTENT_DIFFERS_FROM_MARKERS,
        Objects.equals(visible, expected) || unacknowledged,
        () ->
            "in cut %d, %s shows write %s, but the markers predict write %s"
                .formatted(epoch, key, visible, expected));
  }
}
