package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.ClockProbe;
import io.crosscut.historycheck.history.Event.Refusal;
import io.crosscut.historycheck.history.Event.Reply;
import io.crosscut.historycheck.history.Event.Request;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.support.InputException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The happens-before relation of all recorded operations: session order, hand-offs, reads of puts,
 * deletes and messages, and the commit order of each stream. It uses no timestamp of the product.
 */
final class CausalGraph {
  /** What one write did to a key. {@code content} is null for a delete. */
  record Version(Operation write, @Nullable String content) {}

  private final List<Operation> operations = new ArrayList<>();
  private final Map<String, Operation> operationsById = new HashMap<>();
  private final Map<ElementKey, List<Version>> versionsByKey = new HashMap<>();
  private final Map<Element, Operation> writesByChange = new HashMap<>();
  private final Map<String, List<Operation>> writesByStream;

  CausalGraph(List<List<Event>> recorderLogs, SourceBreaks breaks, Findings findings) {
    recorderLogs.forEach(this::addOperations);
    for (Operation operation : operations) {
      operation.request.after().forEach(id -> operation.predecessors.add(getOperation(id)));
      if (!operation.refused) {
        for (Element change : operation.request.changes()) {
          versionsByKey
              .computeIfAbsent(change.key(), _ -> new ArrayList<>(1))
              .add(new Version(operation, change.content()));
          writesByChange.put(change, operation);
        }
      }
    }
    for (Operation operation : operations) {
      if (operation.reply != null) {
        operation
            .reply
            .observed()
            .forEach(element -> linkRead(operation, element, breaks, findings));
      }
    }
    writesByStream =
        operations.stream()
            .filter(Operation::isAcknowledgedWrite)
            .sorted(Comparator.comparingLong(write -> write.getReply().position()))
            .collect(Collectors.groupingBy(Operation::getStream));
    // After a break, positions do not order a lost write and a surviving one.
    for (List<Operation> streamWrites : writesByStream.values()) {
      List<Operation> writes =
          streamWrites.stream()
              .filter(
                  write ->
                      !breaks.isBroken(write.getStream()) || breaks.isAnsweredBeforeBreak(write))
              .toList();
      for (int index = 1; index < writes.size(); index++) {
        writes.get(index).predecessors.add(writes.get(index - 1));
      }
    }
  }

  List<Operation> getOperations() {
    return operations;
  }

  /** Returns the writes to each key that were not refused. */
  Map<ElementKey, List<Version>> getVersionsByKey() {
    return versionsByKey;
  }

  /** Returns the acknowledged writes of each stream, in commit order. */
  Map<String, List<Operation>> getWritesByStream() {
    return writesByStream;
  }

  /** Returns the write that explains a read or dumped element, or null if none does. */
  @Nullable Operation findWrite(Element element) {
    Operation write = writesByChange.get(new Element(element.key(), element.content(), null));
    return write == null
            || (write.reply != null && !Objects.equals(write.reply.offset(), element.offset()))
        ? null
        : write;
  }

  /**
   * Checks, in one traversal, that each cut of a growing sequence is closed.
   *
   * @param firstContainingCut by operation, the index of the first cut that certainly contains it,
   *     or {@link Integer#MAX_VALUE}
   * @param excludingCutCount by operation, how many cuts from index 0 on certainly lack it
   */
  void checkClosure(
      Check check,
      List<Long> epochs,
      int[] firstContainingCut,
      int[] excludingCutCount,
      Findings findings) {
    List<Operation> roots =
        operations.stream()
            .filter(operation -> firstContainingCut[operation.index] < epochs.size())
            .sorted(Comparator.comparingInt(operation -> firstContainingCut[operation.index]))
            .toList();
    var visited = new BitSet();
    Deque<Operation> stack = new ArrayDeque<>();
    for (Operation root : roots) {
      int cutIndex = firstContainingCut[root.index];
      stack.push(root);
      while (!stack.isEmpty()) {
        for (Operation predecessor : stack.pop().predecessors) {
          findings.addCase(
              check,
              excludingCutCount[predecessor.index] <= cutIndex,
              () ->
                  "cut %d contains %s, but lacks its predecessor %s"
                      .formatted(epochs.get(cutIndex), root, predecessor));
          // A predecessor that the cut contains is a root itself.
          if (firstContainingCut[predecessor.index] > cutIndex && !visited.get(predecessor.index)) {
            visited.set(predecessor.index);
            stack.push(predecessor);
          }
        }
      }
    }
  }

  private void addOperations(List<Event> log) {
    var clock = new ClockBounds(HistoryDirectory.selectEvents(log, ClockProbe.class));
    long logEndUs =
        HistoryDirectory.selectEvents(log, Request.class).stream()
            .mapToLong(Request::timeUs)
            .max()
            .orElse(0);
    for (Event event : log) {
      switch (event) {
        case Request request -> {
          operations.add(new Operation(operations.size(), request, clock, logEndUs));
          if (operationsById.put(request.id(), operations.getLast()) != null) {
            throw new InputException(
                "operation "
                    + request.id()
                    + " is recorded twice; give each recorder its own --name");
          }
        }
        case Reply reply -> getOperation(reply.id()).reply = reply;
        case Refusal refusal -> getOperation(refusal.id()).refused = true;
        default -> {}
      }
    }
  }

  /**
   * A recorder records "not found" only for a key whose single put was acknowledged earlier, so
   * that reply reveals the key's single delete.
   */
  private void linkRead(Operation read, Element element, SourceBreaks breaks, Findings findings) {
    Operation write = findWrite(element);
    boolean explained =
        write != null
            && write.clock.getEarliestUs(write.request.timeUs())
                <= read.clock.getLatestUs(read.getReply().timeUs());
    findings.addCase(
        Check.UNEXPECTED_READ,
        explained
            || (breaks.isBroken(element.key().stream())
                && element.content() == null
                && !breaks.isAnsweredBeforeBreak(read)),
        () -> "%s returned %s, which no earlier write explains".formatted(read, element));
    if (write != null && explained) {
      read.predecessors.add(write);
    }
  }

  Operation getOperation(String id) {
    Operation operation = operationsById.get(id);
    if (operation == null) {
      throw new InputException(
          "the history lacks operation "
              + id
              + "; stop all recorders, then copy their files into the --history directory");
    }
    return operation;
  }
}
