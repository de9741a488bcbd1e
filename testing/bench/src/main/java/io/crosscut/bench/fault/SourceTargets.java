package io.crosscut.bench.fault;

import io.crosscut.bench.fault.TargetResolver.Candidate;
import io.crosscut.standin.ServiceType;
import java.util.List;

/** The candidates of the target kinds that depend on the type of the servers. */
interface SourceTargets {
  /** Returns each stream of {@code type} with the server that takes its writes. */
  List<Candidate> listStreams(ServiceType type) throws FaultNotApplicableException;

  List<Candidate> listAgents();

  /** Returns the hosts that take writes, each with its server and its agent. */
  List<Candidate> listSourceHosts() throws FaultNotApplicableException;

  /** Returns the hosts that replicate the writes of another one. */
  List<Candidate> listFollowers() throws FaultNotApplicableException;
}
