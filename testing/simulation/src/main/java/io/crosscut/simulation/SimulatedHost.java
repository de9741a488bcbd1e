package io.crosscut.simulation;

import io.crosscut.platform.Platform;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A machine with a clock, a disk and any number of processes. */
public final class SimulatedHost {
  /** The first task of a process. */
  @FunctionalInterface
  public interface EntryPoint {
    void start(Platform platform) throws IOException;
  }

  private final Simulation simulation;
  private final String name;
  private final SimulatedClock clock;
  private final SimulatedDisk disk;
  private final Set<SimulatedProcess> processes = new LinkedHashSet<>();
  private boolean poweredOn = true;
  private long messageCount;
  private long messageBytes;

  SimulatedHost(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
    clock = new SimulatedClock(simulation);
    disk = new SimulatedDisk(simulation.getRandom());
  }

  public String getName() {
    return name;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isPoweredOn() {
    return poweredOn;
  }

  /** Powers the host on if it is off, and runs {@code entryPoint} in a later event. */
  public SimulatedProcess startProcess(String processName, EntryPoint entryPoint) {
    poweredOn = true;
    SimulatedProcess process = new SimulatedProcess(simulation, this, processName);
    processes.add(process);
    process.start(entryPoint);
    return process;
  }

  /**
   * Stops all processes without closing their connections, loses a random part of what is not
   * synced, and changes the boot id. The host is unreachable until {@link #startProcess}.
   */
  public void losePower() {
    haltProcesses();
    clock.startBoot();
  }

  /** Acts like {@link #rollBackDisk}, but keeps the boot id, as a snapshot with memory does. */
  public void rollBackWithinBoot(SimulatedDisk.Snapshot snapshot) {
    haltProcesses();
    disk.restoreSnapshot(snapshot);
  }

  private void haltProcesses() {
    poweredOn = false;
    List.copyOf(processes).forEach(SimulatedProcess::kill);
    disk.losePower();
  }

  /** Stops all processes and both clocks, as a hypervisor does when it pauses a VM. */
  public void suspend() {
    clock.stop();
  }

  /** Ends {@link #suspend}. The clocks omit the time since then. */
  public void resume() {
    clock.resume();
    processes.forEach(SimulatedProcess::scheduleSuspendedTasks);
  }

  /** Loses power in the middle of a task, after {@code operationCount} more disk modifications. */
  public void losePowerAfterDiskOperations(int operationCount) {
    disk.scheduleFault(operationCount, this::losePower);
  }

  /** Loses power and replaces the disk's content with nothing. */
  public void wipeDisk() {
    rollBackDisk(new SimulatedDisk.Snapshot(new DirectoryNode()));
  }

  /** Loses power and replaces the disk's content with {@code snapshot}. */
  public void rollBackDisk(SimulatedDisk.Snapshot snapshot) {
    losePower();
    disk.restoreSnapshot(snapshot);
  }

  /** Returns the messages that the host has sent or received. */
  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the encoded size of those messages. */
  public long getMessageBytes() {
    return messageBytes;
  }

  public void resetMessageCounts() {
    messageCount = 0;
    messageBytes = 0;
  }

  void countMessage(int wireBytes) {
    messageCount++;
    messageBytes += wireBytes;
  }

  void removeProcess(SimulatedProcess process) {
    processes.remove(process);
  }
}
