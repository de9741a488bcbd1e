package io.crosscut.knownbugs;

import static io.crosscut.knownbugs.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureExtensionTest {
  @Test
  void acceptsTheExpectedFailure() {
    assertThatCode(() -> requireFailure("KB0", "row.*lost", () -> fail("the row\nis lost")))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsAPassingTest() {
    assertThatThrownBy(() -> requireFailure("KB0", "lost", () -> {}))
        .hasMessageContaining("the test of KB0 passed");
  }

  @Test
  void rejectsAnotherAssertionFailure() {
    assertThatThrownBy(() -> requireFailure("KB0", "lost", () -> fail("no cut")))
        .hasMessageContaining("but with: no cut");
  }

  @Test
  void propagatesAnExceptionWithTheExpectedMessage() {
    IOException exception = new IOException("lost");
    assertThatThrownBy(
            () ->
                requireFailure(
                    "KB0",
                    "lost",
                    () -> {
                      throw exception;
                    }))
        .isSameAs(exception);
  }

  @Test
  void rejectsAPatternThatMatchesEveryMessage() {
    assertThatThrownBy(() -> requireFailure("KB0", ".*", () -> fail("no cut")))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
