package io.crosscut.externaltests;

import io.crosscut.servers.Commands;
import io.crosscut.servers.postgres.PostgresServer;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs programs with {@code connectors/python}, and with no servers but the test's. */
final class PythonEnvironment {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  static final Path EXAMPLE = ROOT.resolve("examples/python-payments");

  private static final Path PACKAGE = ROOT.resolve("connectors/python");
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Path binDirectory;
  private final PaymentServers servers;
  private final Path homeDirectory;

  PythonEnvironment(PaymentServers servers, Path homeDirectory) throws IOException {
    this.servers = servers;
    this.homeDirectory = homeDirectory;
    ProcessBuilder script = new ProcessBuilder(ROOT.resolve("scripts/python-environment") + "");
    binDirectory = Path.of(Commands.runCommand(script, TIMEOUT).lines().toList().getLast());
  }

  /** Returns the standard output and error. Throws if the exit code is not 0. */
  String runProgram(String program, Object... arguments) throws IOException {
    return Commands.runCommand(createCommand(program, arguments), TIMEOUT);
  }

  /** {@code program} is absolute, or the name of one in the Python environment. */
  ProcessBuilder createCommand(String program, Object... arguments) {
    List<String> command = new ArrayList<>(List.of(binDirectory.resolve(program).toString()));
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    ProcessBuilder builder = new ProcessBuilder(command).directory(PACKAGE.toFile());
    Map<String, String> environment = builder.environment();
    environment.keySet().retainAll(List.of("PATH"));
    environment.put("HOME", homeDirectory.toString());
    environment.put("PYTHONPATH", PACKAGE.toString());
    environment.put("PYTHONDONTWRITEBYTECODE", "1");
    environment.put("RUFF_NO_CACHE", "true");
    environment.put("MYPY_CACHE_DIR", homeDirectory.resolve("mypy").toString());
    environment.put("KAFKA_SERVERS", servers.bus.getBootstrapServers());
    environment.put(
        "LEDGER_URL",
        "postgresql://%s@%s/postgres"
            .formatted(PostgresServer.SUPERUSER, servers.ledger.getPrimary().getAddress()));
    environment.put(
        "PGPASSWORD",
        servers.ledger.getPrimary().createDataSource(PostgresServer.SUPERUSER).getPassword());
    environment.put("AWS_ENDPOINT_URL", servers.objects.getEndpoint().toString());
    environment.put("AWS_DEFAULT_REGION", S3Server.REGION);
    environment.put("AWS_ACCESS_KEY_ID", servers.objects.getRootCredentials().accessKeyId());
    environment.put(
        "AWS_SECRET_ACCESS_KEY", servers.objects.getRootCredentials().secretAccessKey());
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    return builder;
  }
}
