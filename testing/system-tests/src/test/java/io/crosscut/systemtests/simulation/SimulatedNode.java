package io.crosscut.systemtests.simulation;

import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;

/** A program on a host, which can be started again after it has stopped. */
final class SimulatedNode {
  final String name;
  final SimulatedHost host;
  private final SimulatedHost.EntryPoint entryPoint;
  private SimulatedProcess process;

  SimulatedNode(String name, SimulatedHost host, SimulatedHost.EntryPoint entryPoint) {
    this.name = name;
    this.host = host;
    this.entryPoint = entryPoint;
    process = host.startProcess(name, entryPoint);
  }

  SimulatedProcess getProcess() {
    return process;
  }

  void startIfStopped() {
    if (!process.isRunning()) {
      process = host.startProcess(name, entryPoint);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
