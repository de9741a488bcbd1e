package io.crosscut.historycheck.history;

/** The faults of a phase, which decide the promises that apply in addition to the safety checks. */
public enum PhaseKind {
  /** No fault, and recovery is complete. This is the baseline for write latency. */
  NORMAL,
  /** One coordinator, standby or agent fails. */
  BACKUP_FAULT,
  /** A service process fails while its host stays up. */
  SERVICE_FAULT,
  /** The backup cannot save cuts, or drains a backlog, while the services are intact. */
  BACKUP_OUTAGE,
  /** A backup outage in which, from start to end, at most one standby can receive data. */
  QUORUM_LOSS,
  /** A source loses acknowledged writes, by a rollback or to a clone. */
  SOURCE_BREAK,
  /** Warm-up, the failure of a source host, or anything else. */
  OTHER;

  public boolean requiresFreshCuts() {
    return this == NORMAL || this == BACKUP_FAULT || this == SERVICE_FAULT;
  }

  public boolean affectsOnlyBackup() {
    return this == BACKUP_FAULT || this == BACKUP_OUTAGE || this == QUORUM_LOSS;
  }
}
