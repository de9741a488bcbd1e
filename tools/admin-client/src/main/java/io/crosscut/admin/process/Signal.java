package io.crosscut.admin.process;

import io.crosscut.platform.UsageException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Linux signals. {@link ProcessHandle} can neither stop nor continue. */
public enum Signal {
  KILL(9),
  TERM(15),
  CONT(18),
  STOP(19);

  private static final MethodHandle KILL_FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Does nothing if {@code process} has ended, even if another process now has its pid. */
  public void sendTo(ProcessHandle process) {
    if (!process.isAlive()) {
      return;
    }
    int result;
    try {
      result = (int) KILL_FUNCTION.invokeExact(Math.toIntExact(process.pid()), number);
    } catch (Throwable e) {
      throw new LinkageError("cannot call kill(2)", e);
    }
    if (result != 0 && process.isAlive()) {
      throw new UsageException(
          "cannot send SIG"
              + this
              + " to process "
              + process.pid()
              + "; run as the user who started it");
    }
  }
}
