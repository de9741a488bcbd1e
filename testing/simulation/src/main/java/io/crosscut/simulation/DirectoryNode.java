package io.crosscut.simulation;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A directory. {@link SimulatedDisk} keeps the unsynced changes of its names. */
final class DirectoryNode implements DiskNode {
  final NavigableMap<String, DiskNode> entries = new TreeMap<>();
  final NavigableMap<String, DiskNode> durableEntries = new TreeMap<>();

  @Override
  public DirectoryNode copyDurableState() {
    DirectoryNode copy = new DirectoryNode();
    durableEntries.forEach((name, node) -> copy.durableEntries.put(name, node.copyDurableState()));
    copy.entries.putAll(copy.durableEntries);
    return copy;
  }

  @Override
  public void losePower(RandomGenerator random) {
    entries.clear();
    entries.putAll(durableEntries);
    entries.values().forEach(node -> node.losePower(random));
  }

  @Override
  public long getAllocatedBytes() {
    return entries.values().stream().mapToLong(DiskNode::getAllocatedBytes).sum();
  }
}
