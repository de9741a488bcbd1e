package io.crosscut.postgresclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.PositionDependency;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalIdentityTest {
  @ParameterizedTest
  @CsvSource({"8216, 8192", "8232, 8232", "16777256, 16777216", "16777264, 16777264"})
  void insertPositionAfterAPageHeaderIsThePageBoundary(String insertLsn, long expectedLsn) {
    WalIdentity identity = new WalIdentity(7, 8192, 16 << 20);

    assertThat(
            identity.parsePosition(
                List.of("0000001A0000000000000001", insertLsn, "3", "f"),
                WalIdentity.PrecedingCommit.ASYNCHRONOUS))
        .isEqualTo(new PositionDependency(7, 0x7_0000_001AL, expectedLsn));
  }
}
