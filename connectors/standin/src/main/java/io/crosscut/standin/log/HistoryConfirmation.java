package io.crosscut.standin.log;

import io.crosscut.standin.log.ControlBlock.Field;

/**
 * The agent's statement that a service has lost nothing, without which an empty data directory is
 * not served (rule 19). It names a history version, so it is not valid for a directory that
 * replaces the confirmed one in the same boot.
 */
public final class HistoryConfirmation {
  private HistoryConfirmation() {}

  /** For the agent. Has no effect on a service whose history the agent has not accepted. */
  public static void confirmHistory(ControlBlock control, int timeline) {
    control.store(
        Field.CONFIRMED_HISTORY_VERSION, control.load(Field.ACCEPTED_HISTORY_VERSION) + 1);
    control.store(Field.CONFIRMED_TIMELINE, timeline);
  }

  static boolean isConfirmed(ControlBlock control) {
    return control.load(Field.CONFIRMED_HISTORY_VERSION) == control.load(Field.HISTORY_VERSION) + 1;
  }
}
