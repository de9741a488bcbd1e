package io.crosscut.postgresclient;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What the statements of a connection's open transaction have done, as far as SQL shows it. */
final class OpenTransaction {
  /** Oldest first. */
  private final List<String> savepointNames = new ArrayList<>();

  /** False after a failed script, which can have set or released any savepoint. */
  private boolean areSavepointsKnown;

  /**
   * False before the first query. Until then the transaction has seen no row, and a query of the
   * wrapper would take its snapshot before the application's LOCK or SET TRANSACTION.
   */
  private boolean hasSnapshot = true;

  /** Starts in the state of a transaction of which nothing is known. */
  OpenTransaction() {}

  void recordEnd() {
    savepointNames.clear();
    areSavepointsKnown = true;
    hasSnapshot = false;
  }

  void recordSnapshot() {
    hasSnapshot = true;
  }

  /** Follows a command that has succeeded. */
  void recordSuccess(SqlCommand command) {
    for (SqlCommand statement : command.listStatements()) {
      int index = savepointNames.lastIndexOf(statement.argument());
      switch (statement.kind()) {
        case DATA, PROCEDURE -> hasSnapshot = true;
        case SAVEPOINT -> savepointNames.add(statement.argument());
        case RELEASE_SAVEPOINT -> truncateSavepoints(index);
        case ROLLBACK_TO_SAVEPOINT -> truncateSavepoints(index < 0 ? index : index + 1);
        case COMMIT, ROLLBACK, PREPARE_TRANSACTION -> recordEnd();
        default -> {}
      }
    }
  }

  /** Follows a command of which any prefix can have run. */
  void recordFailure(SqlCommand command) {
    hasSnapshot |= command.hasStatement(SqlCommand::takesSnapshot);
    if (command.kind() == SqlCommand.Kind.SCRIPT
        && command.hasStatement(SqlCommand::changesSavepoints)) {
      areSavepointsKnown = false;
    }
  }

  boolean hasSnapshot() {
    return hasSnapshot;
  }

  boolean areSavepointsKnown() {
    return areSavepointsKnown;
  }

  Optional<String> findNewestSavepoint() {
    return savepointNames.isEmpty()
        ? Optional.empty()
        : Optional.of(savepointNames.get(savepointNames.size() - 1));
  }

  private void truncateSavepoints(int count) {
    if (count < 0) {
      areSavepointsKnown = false;
    } else {
      savepointNames.subList(count, savepointNames.size()).clear();
    }
  }
}
