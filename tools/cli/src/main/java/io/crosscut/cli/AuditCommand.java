package io.crosscut.cli;

import io.crosscut.admin.AuditReading;
import io.crosscut.admin.AuditReading.Event;
import io.crosscut.admin.CatalogClient;
import io.crosscut.protocol.audit.AuditTable;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut audit}. */
@Command(
    name = "audit",
    description = "Lists who restored or decided what, oldest first. Needs only one standby.",
    footer = "  crosscut audit --config crosscut.toml --since 2027-01-01T00:00:00Z")
final class AuditCommand extends ClusterCommand implements Callable<Integer> {
  /** See {@link AuditReading}. */
  record Report(List<Event> events, List<String> unreachableStandbys, boolean limitReached) {}

  @Option(names = "--since", paramLabel = "RFC3339", description = "Omits earlier events.")
  @Nullable Instant startTime;

  @Option(names = "--operator", paramLabel = "NAME", description = "Omits other operators' events.")
  @Nullable String operatorName;

  @Override
  public Integer call() throws IOException {
    AuditReading reading;
    try (CatalogClient catalog = new CatalogClient(configOption.readConfig())) {
      reading = catalog.readAuditLog();
    }
    for (String failure : reading.failures()) {
      reportOption.printWarning("events that only this standby has are missing: " + failure);
    }
    if (reading.isFull()) {
      reportOption.printWarning(
          "the log has its limit of %d entries, so it deletes the oldest ones of the operators with the most"
              .formatted(AuditTable.MAX_ENTRY_COUNT));
    }
    List<Event> events =
        reading.events().stream()
            .filter(event -> startTime == null || !event.time().isBefore(startTime))
            .filter(event -> operatorName == null || event.operator().equals(operatorName))
            .toList();
    reportOption.printReport(
        new Report(events, reading.failures(), reading.isFull()), _ -> formatEvents(events));
    return Main.EXIT_SUCCESS;
  }

  private static String formatEvents(List<Event> events) {
    if (events.isEmpty()) {
      return "No events.";
    }
    String rowFormat =
        "%-20s  %-"
            + findColumnWidth("OPERATOR", events, Event::operator)
            + "s  %-7s  %-"
            + findColumnWidth("ACTION", events, Event::action)
            + "s  %-9s  %s%n";
    return rowFormat.formatted("TIME", "OPERATOR", "ROLE", "ACTION", "RESULT", "DETAIL")
        + events.stream()
            .map(
                event ->
                    rowFormat.formatted(
                        event.time().truncatedTo(ChronoUnit.SECONDS),
                        event.operator(),
                        event.role(),
                        event.action(),
                        event.result(),
                        event.detail()))
            .collect(Collectors.joining());
  }

  private static int findColumnWidth(
      String heading, List<Event> events, Function<Event, String> column) {
    return events.stream().map(column).mapToInt(String::length).reduce(heading.length(), Math::max);
  }
}
