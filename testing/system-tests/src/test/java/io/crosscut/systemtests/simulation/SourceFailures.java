package io.crosscut.systemtests.simulation;

import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Makes the calls of one source, its cursors and its snapshots throw an ordinary {@link
 * IOException}, as a lost connection does. A failed call has had its whole effect or none, or has
 * passed only one record to its sink.
 */
final class SourceFailures {
  static final String MESSAGE = "the connection to the service was reset";

  private final RandomGenerator random;
  private final List<Predicate<String>> activeFilters = new ArrayList<>();
  private int failureCount;

  SourceFailures(RandomGenerator random) {
    this.random = random;
  }

  /** Fails each call whose method name {@code filter} accepts, until the result is run. */
  Runnable failCalls(Predicate<String> filter) {
    activeFilters.add(filter);
    return () -> activeFilters.remove(filter);
  }

  /** Fails all calls, a fraction of them, or those of some methods. */
  Runnable failRandomCalls() {
    int divisor = 1 << random.nextInt(6);
    int salt = random.nextInt();
    return failCalls(
        random.nextBoolean()
            ? _ -> random.nextInt(divisor) == 0
            : method -> Math.floorMod(Hashes.extendChain(salt, method.hashCode()), divisor) == 0);
  }

  int getFailureCount() {
    return failureCount;
  }

  /** Returns {@code source} with the same capabilities. */
  Source decorateSource(Source source) {
    return (Source) createProxy(source);
  }

  private Object createProxy(Object target) {
    return Proxy.newProxyInstance(
        getClass().getClassLoader(),
        target.getClass().getInterfaces(),
        (_, method, arguments) -> invokeMethod(target, method, arguments));
  }

  private RecordSink createFailingSink(RecordSink sink) {
    return (streamIndex, bytes, offset, length) -> {
      sink.acceptRecord(streamIndex, bytes, offset, length);
      throw createFailure();
    };
  }

  private IOException createFailure() {
    failureCount++;
    return new IOException(MESSAGE);
  }

  /** A filter sees both methods that open a snapshot as {@code openSnapshot}. */
  private Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
    String methodName = method.getName().replace("openSuccessorSnapshot", "openSnapshot");
    boolean fails =
        !activeFilters.isEmpty()
            && List.of(method.getExceptionTypes()).contains(IOException.class)
            && activeFilters.stream().anyMatch(filter -> filter.test(methodName));
    for (int index = 0; fails && index < method.getParameterCount(); index++) {
      if (arguments[index] instanceof RecordSink sink && random.nextBoolean()) {
        arguments[index] = createFailingSink(sink);
      }
    }
    Object result = null;
    // A connector closes a snapshot that it does not return, and releases one whose close fails.
    if (!fails || method.getName().equals("close") || random.nextBoolean()) {
      try {
        result = method.invoke(target, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }
    if (fails) {
      if (result instanceof SourceSnapshot snapshot) {
        snapshot.close();
      }
      throw createFailure();
    }
    return result instanceof SourceCursor || result instanceof SourceSnapshot
        ? createProxy(result)
        : result;
  }
}
