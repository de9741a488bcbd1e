package io.crosscut.historycheck.verdict;

/**
 * The checks, each with the promise that it belongs to. journal/what-the-checks-cover.md defines
 * them.
 */
enum Check {
  RESTORE_FAILED("P1"),
  UNSAVED_CUT_RESTORED("P1"),
  CONTENT_DIFFERS_FROM_MARKERS("P1"),
  ANNOUNCED_BEFORE_DURABLE("P1"),
  CONFIRMED_CUT_UNLISTED("P1"),
  CONFIRMED_WRITE_MISSING("P1"),
  CONFIRMED_WRITE_NOT_RESTORED("P1"),
  MARKERS_NOT_CLOSED("P2"),
  CONTENT_NOT_CLOSED("P2"),
  PARTIAL_TRANSACTION("P2"),
  UNEXPECTED_CONTENT("P2"),
  UNEXPECTED_READ("P2"),
  CUT_FLAGGED("P2"),
  SAVED_EPOCH_DECREASED("P3"),
  EPOCH_SEQUENCE_BROKEN("P3"),
  MARKER_DECREASED("P3"),
  CUT_CHANGED("P3"),
  CUT_VANISHED("P3"),
  RESTORES_DIFFER("P3"),
  AGE_UNDERSTATED("P4"),
  AGE_OUTDATED("P4"),
  STALENESS_UNREPORTED("P4"),
  BLOCKED_STREAM_UNREPORTED("P4"),
  LOSS_WINDOW_EXCEEDED("P4"),
  MEDIAN_LATENCY_INCREASED("P5"),
  TAIL_LATENCY_INCREASED("P5"),
  WRITE_STALLED("P5");

  private final String promise;

  Check(String promise) {
    this.promise = promise;
  }

  String getPromise() {
    return promise;
  }
}
