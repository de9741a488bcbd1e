package io.crosscut.knownbugs;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Inverts the result of a test method with {@link KnownBug}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    KnownBug bug = invocationContext.getExecutable().getAnnotationsByType(KnownBug.class)[0];
    requireFailure(String.join(", ", bug.ids()), bug.failure(), invocation::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void requireFailure(String bugIds, String failurePattern, Executable test)
      throws Throwable {
    Pattern pattern = Pattern.compile(failurePattern, Pattern.DOTALL);
    if (pattern.matcher("").find()) {
      throw new IllegalArgumentException("failure '%s' matches every message".formatted(pattern));
    }
    try {
      test.execute();
    } catch (AssertionError error) {
      if (pattern.matcher(String.valueOf(error.getMessage())).find()) {
        return;
      }
      throw new AssertionError(
          "the test of %s did not fail with '%s', but with: %s"
              .formatted(bugIds, pattern, error.getMessage()),
          error);
    }
    throw new AssertionError(
        "the test of %s passed; if the bug is fixed, remove @KnownBug and its entry in README.md"
            .formatted(bugIds));
  }
}
