package io.crosscut.example.payments;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Prints each transfer. Like a bank's API, it ignores a repeated idempotency key and has no undo.
 * It keeps the keys outside the payout service and the cluster, so they outlast a restart, a
 * failover and a restore. A row in the cluster cannot replace them, because it is not atomic with
 * the transfer.
 */
final class SimulatedBank {
  private final Path keyDirectory;

  SimulatedBank() throws IOException {
    keyDirectory =
        Files.createDirectories(Path.of(System.getProperty("user.home"), ".crosscut-example-bank"));
  }

  /** Returns false if the id of {@code payment} was used for another merchant or amount. */
  boolean transferMoney(Payment payment) throws IOException {
    // A payment's id and merchant are valid file names.
    Path key = keyDirectory.resolve(payment.id());
    Path parameters = Path.of(payment.merchant() + "." + payment.amountCents());
    try {
      // This step is the transfer. Unlike a file, a link is created atomically with its content.
      Files.createSymbolicLink(key, parameters);
      System.out.println(
          "Transferred " + payment.amountCents() + " cents to " + payment.merchant());
    } catch (FileAlreadyExistsException repeatedKey) {
      // An earlier request has made the transfer.
    }
    try (FileChannel directory = FileChannel.open(keyDirectory)) {
      directory.force(true);
    }
    return Files.readSymbolicLink(key).equals(parameters);
  }
}
