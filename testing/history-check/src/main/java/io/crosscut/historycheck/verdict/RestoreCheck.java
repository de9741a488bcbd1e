package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.Event.RestoreFailure;
import io.crosscut.historycheck.history.Event.UnsavedRestore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that exactly the saved cuts restore, and always to the same state. */
final class RestoreCheck {
  private RestoreCheck() {}

  /** Returns the restores whose content must be checked: a cut's first, and each that differs. */
  static List<Restore> checkRestores(
      List<Event> events, AnnouncementCheck announcements, Findings findings) {
    Map<Long, Restore> firstRestores = new HashMap<>();
    List<Restore> distinctRestores = new ArrayList<>();
    for (Event event : events) {
      switch (event) {
        case Restore restore -> {
          findings.addCase(
              Check.RESTORE_FAILED, restore.epoch() == restore.requestedEpoch(), restore::toString);
          Restore first = firstRestores.putIfAbsent(restore.requestedEpoch(), restore);
          if (first != null) {
            findings.addCase(
                Check.RESTORES_DIFFER,
                first.digest().equals(restore.digest())
                    && first.dumpSha256().equals(restore.dumpSha256()),
                () -> first + " differs from " + restore);
          }
          if (first == null || !first.dumpSha256().equals(restore.dumpSha256())) {
            distinctRestores.add(restore);
          }
        }
        case RestoreFailure failure
            when !announcements.mayHaveExpired(failure.epoch(), failure.timeUs()) ->
            findings.addCase(Check.RESTORE_FAILED, false, failure::toString);
        case UnsavedRestore attempt when attempt.epoch() > attempt.laterSavedEpoch() ->
            findings.addCase(Check.UNSAVED_CUT_RESTORED, !attempt.accepted(), attempt::toString);
        default -> {}
      }
    }
    return distinctRestores;
  }
}
