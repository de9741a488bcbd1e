package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.CertificateStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut certificates}. */
@Command(
    name = "certificates",
    description =
        "Issues, lists, rotates and revokes TLS certificates, on the host that has authority.pem."
            + " Running nodes use changed files within a second.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut certificates list --config crosscut.toml",
    subcommands = {
      CertificatesCommand.ListCertificates.class,
      CertificatesCommand.Issue.class,
      CertificatesCommand.Rotate.class,
      CertificatesCommand.RotateAuthority.class,
      CertificatesCommand.Retire.class,
      CertificatesCommand.Revoke.class
    })
final class CertificatesCommand {
  private static final String COPY_TRUST_FILE = "Copy trust.pem to every host.";

  private CertificatesCommand() {}

  @Command(footer = "  ${COMMAND-FULL-NAME} --config crosscut.toml")
  abstract static class AuthorityCommand extends ClusterCommand implements Callable<Integer> {}

  /** Changes files under the authority's lock, and reports them with the operator's next step. */
  abstract static class ChangeCommand extends AuthorityCommand {
    record Report(List<String> files, String nextStep) {}

    final int changeFiles(CertificateAuthority.Operation<List<Path>> operation, String nextStep)
        throws IOException {
      List<Path> files = CertificateAuthority.runLocked(configOption.readFileConfig(), operation);
      reportOption.printReport(
          new Report(
              files.stream().map(Path::toString).toList(),
              files.isEmpty() ? "No file has changed." : nextStep),
          report ->
              report.files().stream()
                      .map(file -> "Wrote " + file + "\n")
                      .collect(Collectors.joining())
                  + report.nextStep());
      return Main.EXIT_SUCCESS;
    }
  }

  /** Writes keys that are valid for {@code --validity-days}. */
  abstract static class KeyCommand extends ChangeCommand {
    @Option(
        names = "--validity-days",
        paramLabel = "DAYS",
        description = "Default: ${DEFAULT-VALUE}.")
    int dayCount = CertificateAuthority.DEFAULT_VALIDITY_DAYS;

    private final String nextStep;

    KeyCommand(String nextStep) {
      this.nextStep = nextStep;
    }

    abstract List<Path> writeKeys(CertificateAuthority authority, Duration validity)
        throws IOException, GeneralSecurityException;

    @Override
    public final Integer call() throws IOException {
      if (dayCount < 1) {
        throw new UsageException("--validity-days is " + dayCount + "; set it to 1 or more");
      }
      return changeFiles(authority -> writeKeys(authority, Duration.ofDays(dayCount)), nextStep);
    }
  }

  @Command(
      name = "list",
      description = "Lists the certificates. Exits 1 if one is missing or expires within 30 days.")
  static final class ListCertificates extends AuthorityCommand {
    record Listing(List<CertificateStatus> certificates) {}

    private static final String ROW_FORMAT = "%-12s %-24s %-11s %-21s %s%n";

    @Override
    public Integer call() throws IOException {
      List<CertificateStatus> rows =
          CertificateAuthority.runLocked(
              configOption.readFileConfig(), CertificateAuthority::listCertificates);
      reportOption.printReport(
          new Listing(rows),
          _ ->
              ROW_FORMAT.formatted("ROLE", "NAME", "STATE", "EXPIRES", "ACCESS")
                  + rows.stream()
                      .map(
                          row ->
                              ROW_FORMAT.formatted(
                                  row.role(),
                                  row.name(),
                                  row.state(),
                                  requireNonNullElse(row.expiresAt(), "-"),
                                  requireNonNullElse(row.accessRole(), "-")))
                      .collect(Collectors.joining()));
      return rows.stream().anyMatch(row -> row.state().needsRenewal())
          ? Main.EXIT_FAILURE
          : Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "issue",
      description =
          "Issues a key to each node and operator that has none. Creates the authority on first"
              + " use.",
      footer = {
        "  crosscut certificates issue --config crosscut.toml \\",
        "    --operator alice --role restore"
      })
  static final class Issue extends KeyCommand {
    @Option(names = "--operator", paramLabel = "NAME", description = "A further operator.")
    List<String> operatorNames = new ArrayList<>();

    @Option(
        names = "--role",
        paramLabel = "monitor|restore|admin",
        description =
            "The role of each --operator: monitor reads no data, restore reads data, and admin also"
                + " makes decisions. Default: admin.")
    @Nullable String roleName;

    Issue() {
      super("Copy each key file, with trust.pem, to its own host only.");
    }

    @Override
    List<Path> writeKeys(CertificateAuthority authority, Duration validity)
        throws IOException, GeneralSecurityException {
      return authority.issueKeys(
          operatorNames, roleName == null ? null : parseRole(roleName), validity);
    }

    private AccessRole parseRole(String name) {
      if (operatorNames.isEmpty()) {
        throw new UsageException("--role needs --operator NAME");
      }
      return AccessRole.findByName(name)
          .filter(role -> role != AccessRole.HOST)
          .orElseThrow(
              () -> new UsageException("--role is '" + name + "'; use monitor, restore or admin"));
    }
  }

  @Command(
      name = "rotate",
      description = "Issues new keys. The old ones stay valid until 'retire'.")
  static final class Rotate extends KeyCommand {
    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "A node or operator. Default: all.")
    List<String> names = new ArrayList<>();

    Rotate() {
      super("Copy each key file to its own host, then run 'crosscut certificates retire'.");
    }

    @Override
    List<Path> writeKeys(CertificateAuthority authority, Duration validity)
        throws IOException, GeneralSecurityException {
      return authority.rotateKeys(names, validity);
    }
  }

  @Command(
      name = "rotate-authority",
      description = "Adds a new authority, which signs all later certificates.")
  static final class RotateAuthority extends ChangeCommand {
    @Override
    public Integer call() throws IOException {
      return changeFiles(
          CertificateAuthority::addAuthority,
          COPY_TRUST_FILE + " Then run 'crosscut certificates rotate'.");
    }
  }

  @Command(
      name = "retire",
      description =
          "Ends a rotation, once every host has its new key: revokes the superseded keys and"
              + " removes unused older authorities.")
  static final class Retire extends ChangeCommand {
    @Override
    public Integer call() throws IOException {
      return changeFiles(CertificateAuthority::retireSuperseded, COPY_TRUST_FILE);
    }
  }

  @Command(
      name = "revoke",
      description = "Revokes every key of a node or operator, which also closes its connections.",
      footer = "  crosscut certificates revoke --config crosscut.toml --name on-call")
  static final class Revoke extends ChangeCommand {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description = "A node or operator.")
    List<String> names;

    @Override
    public Integer call() throws IOException {
      return changeFiles(authority -> authority.revokeKeys(names), COPY_TRUST_FILE);
    }
  }
}
