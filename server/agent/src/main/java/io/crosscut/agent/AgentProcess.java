package io.crosscut.agent;

/** This process in the {@link WriterElection}. For the event loop. */
final class AgentProcess {
  final long id;

  /** See {@link io.crosscut.protocol.message.WriterProtocol.Candidate#location}. */
  final String location;

  boolean elected;

  AgentProcess(long id, String location) {
    this.id = id;
    this.location = location;
  }
}
