package io.crosscut.audit.drill;

import java.util.Locale;

/** The checks of a drill with what each is evidence of. */
enum Check {
  LOSS_WINDOW(
      "When the cut was chosen, losing the primary region would have lost at most this period of"
          + " acknowledged writes.",
      "The loss window at any other time."),
  RESTORE(
      "The standbys alone supply the whole cut, and its checksums, hash chains and object hashes"
          + " are valid.",
      "That every standby's copy is intact ('crosscut verify' checks that), or that nobody forged"
          + " the stored data."),
  ISOLATION(
      "The copy has its own cluster id and directories, only loopback addresses, and neither an"
          + " address nor a key of the backup.",
      "That a firewall separates this host from production."),
  SERVICES(
      "Each service starts on the copy, answers a client of the copy, and refuses a client of"
          + " production.",
      "That applications work against the services, or that they carry production's load."),
  RESTORE_TIME(
      "This host got from the choice of the cut to answering services in this time, without a warm"
          + " copy.",
      "The time of a failover, which includes the decision and moving the clients, and is shorter"
          + " with 'crosscut follow'."),
  TRANSACTIONS(
      "No transaction is left in doubt, and each that the cut had in progress has all of its rows"
          + " or none, as its decision says.",
      "That balances or other rules of the application hold."),
  READ_BACK(
      "The rows, messages, group offsets and objects that the services return have exactly the"
          + " digest of the restored cut.",
      "That the cut equals production, which a drill never reads, or that applications passed their"
          + " causal tokens."),
  PROBE_WRITE(
      "Each stream of the copy commits a new write and returns it.",
      "That a promotion succeeds. A drill fences nothing."),
  LOAD(
      "The servers of --destination accept every message, group offset and object of the cut.",
      "That clients read the same data from them. The drill does not read it back."),
  RECOVERY(
      "The database server replays its log exactly up to the cut, scans every table, and commits a"
          + " new write.",
      "That the indexes are intact, that the cut equals production, which a drill never reads, or"
          + " that applications passed their dependency tokens."),
  EXTERNAL_RESTORE_TIME(
      "This host got from the choice of the cut to the end of the preceding checks in this time.",
      "The time of a failover, which includes the decision, starting the servers, moving the"
          + " clients and, without the check `load`, loading the brokers and buckets.");

  private final String proves;
  private final String doesNotProve;

  Check(String proves, String doesNotProve) {
    this.proves = proves;
    this.doesNotProve = doesNotProve;
  }

  DrillReport.CheckResult createResult(DrillReport.Result result, String detail) {
    Check namedCheck = this == EXTERNAL_RESTORE_TIME ? RESTORE_TIME : this;
    return new DrillReport.CheckResult(
        namedCheck.name().toLowerCase(Locale.ROOT), result, detail, proves, doesNotProve);
  }
}
