package io.crosscut.connector.external;

import io.crosscut.connector.source.Source;
import java.io.IOException;
import java.util.List;

/** A {@link Source} that can tell whether its server's settings keep the promises. */
public interface ServerInspection {
  /** How a finding affects the backup. */
  enum Severity {
    /** A promise would break, so an agent refuses the source. */
    ERROR,
    /** One of several servers does not answer. The backup continues, but {@code doctor} fails. */
    UNREACHABLE,
    /** Something is not covered, such as an unlogged table. */
    WARNING
  }

  /**
   * One setting, privilege or object that needs attention.
   *
   * @param subject its name in the server's own terms, such as {@code wal_level}
   * @param problem its present value, and what that breaks
   * @param remedy what the operator must run or change
   */
  record Finding(Severity severity, String subject, String problem, String remedy) {}

  /**
   * Reads the server's settings, and changes nothing. It can be called before {@link
   * Source#isReady}. A missing privilege is a finding; an unreachable server is an exception.
   */
  List<Finding> inspectServer() throws IOException;

  /**
   * Repeats the checks of those settings whose change no other call would notice. The agent calls
   * it after each {@link Source#reconnect} and every 10 s, and no cut is taken meanwhile. So it
   * should use the source's own connection, and contact no other server.
   */
  default List<Finding> inspectConnectedServer() throws IOException {
    return List.of();
  }
}
