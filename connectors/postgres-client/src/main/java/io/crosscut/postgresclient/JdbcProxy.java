package io.crosscut.postgresclient;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Forwards a JDBC interface to the driver's object. Subclasses intercept some methods. */
abstract class JdbcProxy<T> implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  final T delegate;
  final TransactionTracker tracker;
  private final T proxy;

  JdbcProxy(Class<? extends T> type, T delegate, TransactionTracker tracker) {
    this.delegate = delegate;
    this.tracker = tracker;
    proxy =
        type.cast(
            Proxy.newProxyInstance(JdbcProxy.class.getClassLoader(), new Class<?>[] {type}, this));
  }

  /** Handles a call of the JDBC interface; {@code forward} passes it to {@link #delegate}. */
  abstract @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException;

  /** Returns the result of {@code unwrap(type)}, which has yielded {@code object}. */
  @Nullable Object wrapDriverObject(Class<?> type, @Nullable Object object) {
    tracker.recordOmission();
    return object;
  }

  final T getProxy() {
    return proxy;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A proxy equals only itself, as the driver's objects do.
  public @Nullable Object invoke(Object self, Method method, Object @Nullable [] nullable)
      throws SQLException {
    Object[] arguments = nullable == null ? NO_ARGUMENTS : nullable;
    return switch (method.getName()) {
      case "equals" -> self == arguments[0];
      case "unwrap" -> {
        if (((Class<?>) arguments[0]).isInstance(self)) {
          yield self;
        }
        yield wrapDriverObject((Class<?>) arguments[0], forwardCall(method, arguments));
      }
      default -> interceptCall(method.getName(), arguments, () -> forwardCall(method, arguments));
    };
  }

  private @Nullable Object forwardCall(Method method, Object[] arguments) throws SQLException {
    try {
      return method.invoke(delegate, arguments);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof SQLException failure) {
        throw failure;
      }
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      if (e.getCause() instanceof Error failure) {
        throw failure;
      }
      throw new SQLException(e.getCause());
    }
  }
}
