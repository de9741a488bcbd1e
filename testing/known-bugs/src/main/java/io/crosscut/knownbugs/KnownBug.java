package io.crosscut.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour and is expected to fail because of an open bug. The
 * test runs, and fails the build if it passes or fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(ExpectedFailureExtension.class)
public @interface KnownBug {
  /** The ids under which README.md lists the bug, such as {@code KB5}. */
  String[] ids();

  /** A regular expression that must occur in the message of the test's {@link AssertionError}. */
  String failure();
}
