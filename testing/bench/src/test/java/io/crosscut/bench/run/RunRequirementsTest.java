package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunRequirementsTest {
  @ParameterizedTest
  @CsvSource({"42, 80, true", "116, 80, false", "60, 0, false"})
  void limitsTheClockError(double clockErrorMs, double rttMs, boolean expected) {
    assertThat(RunRequirements.listClockRequirements(clockErrorMs, rttMs))
        .extracting(Requirement::passed)
        .containsExactly(expected);
  }
}
