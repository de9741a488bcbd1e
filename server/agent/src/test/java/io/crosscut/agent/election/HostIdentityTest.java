package io.crosscut.agent.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HostIdentityTest {
  @TempDir Path rootDirectory;

  @BeforeEach
  void writeHostName() throws IOException {
    writeLine("proc/sys/kernel/hostname", "ledger");
  }

  @Test
  void hostWithoutSysfsHasNoAddress() throws IOException {
    assertThat(HostIdentity.readIdentity(rootDirectory))
        .isEqualTo(new HostIdentity("ledger", List.of()));
  }

  @Test
  void onlyPermanentAddressesOfDevicesCount() throws IOException {
    writeInterface("eth0", "02:00:00:00:00:01", "0");
    writeLine("sys/class/net/eth0/device", "");
    writeInterface("eth1", "02:00:00:00:00:02", "1");
    writeLine("sys/class/net/eth1/device", "");
    writeInterface("lo", "00:00:00:00:00:00", "0");
    writeLine("sys/class/net/bonding_masters", "");

    assertThat(HostIdentity.readIdentity(rootDirectory).macAddresses())
        .containsExactly("02:00:00:00:00:01");
  }

  private void writeInterface(String name, String address, String assignType) throws IOException {
    writeLine("sys/class/net/" + name + "/address", address);
    writeLine("sys/class/net/" + name + "/addr_assign_type", assignType);
  }

  private void writeLine(String relativePath, String line) throws IOException {
    Path file = rootDirectory.resolve(relativePath);
    Files.createDirectories(file.getParent());
    Files.writeString(file, line + "\n");
  }
}
