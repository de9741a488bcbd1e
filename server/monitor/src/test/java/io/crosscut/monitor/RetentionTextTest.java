package io.crosscut.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus.RetentionStatus;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTextTest {
  @ParameterizedTest
  @CsvSource({"35, 35s, crosscut retention lower 35s --dry-run", "3024000, 35d, copy the file"})
  void statusShowsTheEffectiveAndThePendingRetention(
      double pendingS, String expectedValue, String expectedRemedy) throws IOException {
    StatusReading reading =
        SampleStatus.createReading(
            Map.of("retention", new RetentionStatus(86_400.0, pendingS, null, null)));
    assertThat(StatusText.formatStatus(reading, false))
        .contains("Retention:  1d; " + expectedValue + " is pending", expectedRemedy);
  }
}
