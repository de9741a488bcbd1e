package io.crosscut.bench.workload.history;

import java.util.List;

/** Encodes one predecessor of a step as a long. */
public final class Dependency {
  /** What the index of a dependency identifies. */
  public enum Type {
    /** An earlier step: all of its writes and all of its own predecessors. */
    STEP,
    /** One write, which the step read or which triggered it. */
    WRITE,
    /** A read that found no value, and so depends on the delete that it observed, if any. */
    ABSENCE
  }

  private static final List<Type> TYPES = List.of(Type.values());
  private static final long REFERENCE_FLAG = 1L << 40;

  private Dependency() {}

  public static long encode(Type type, int index) {
    return (long) TYPES.indexOf(type) << 32 | index;
  }

  /** Returns {@code dependency}, marked as the target of a reference in the step's payloads. */
  public static long markAsReference(long dependency) {
    return dependency | REFERENCE_FLAG;
  }

  public static boolean isReference(long dependency) {
    return (dependency & REFERENCE_FLAG) != 0;
  }

  public static Type getType(long dependency) {
    return TYPES.get((int) (dependency >>> 32) & 0xff);
  }

  public static int getIndex(long dependency) {
    return (int) dependency;
  }
}
