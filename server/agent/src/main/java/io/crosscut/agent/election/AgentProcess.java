package io.crosscut.agent.election;

import java.nio.file.Path;
import java.util.List;

/** This process in the {@link WriterElection}. For the event loop. */
public final class AgentProcess {
  private static final String DIRECTORY_LABEL = ", agent directory ";

  public final long id;

  /** See {@link io.crosscut.protocol.message.WriterProtocol.Candidate#location}. */
  public final String location;

  /** See {@link HostIdentity#macAddresses}. */
  final List<String> macAddresses;

  /** {@link ElectionState#isElected}, for the connections. Only {@link WriterVoting} sets it. */
  boolean elected;

  public AgentProcess(long id, String location, List<String> macAddresses) {
    this.id = id;
    this.macAddresses = macAddresses;
    this.location = location;
  }

  public boolean isElected() {
    return elected;
  }

  public static String formatLocation(
      String hostName, String serviceLocation, Path agentDirectory) {
    return hostName + " (service " + serviceLocation + DIRECTORY_LABEL + agentDirectory + ")";
  }

  /** Returns whether two locations differ at most in the agent's directory. */
  static boolean isSameService(String location, String otherLocation) {
    return location.split(DIRECTORY_LABEL, 2)[0].equals(otherLocation.split(DIRECTORY_LABEL, 2)[0]);
  }
}
