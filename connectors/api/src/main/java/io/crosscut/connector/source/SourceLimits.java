package io.crosscut.connector.source;

import io.crosscut.connector.external.CutClosure;
import java.util.ArrayList;
import java.util.List;

/** Names the guarantees that a source loses with each optional interface that it omits. */
public final class SourceLimits {
  private SourceLimits() {}

  /** Without {@code isPromotable}, omits the limits that concern only a promotion. */
  public static List<String> listWarnings(String sourceName, Source source, boolean isPromotable) {
    List<String> effects = new ArrayList<>();
    boolean hasClosure = source instanceof CutClosure;
    if (!hasClosure && !(source instanceof EpochStamping)) {
      effects.add("EpochStamping, so its cuts are not causally closed with the other sources");
    }
    if (!hasClosure && !(source instanceof LossEvidence)) {
      effects.add("LossEvidence, so a rollback of its data can leave unclosed cuts unflagged");
    }
    if (isPromotable && !(source instanceof TopologyBinding)) {
      effects.add("TopologyBinding, so after a promotion no cut is saved before 'crosscut adopt'");
    }
    return effects.stream()
        .map(effect -> "the connector of source '" + sourceName + "' lacks " + effect)
        .toList();
  }
}
