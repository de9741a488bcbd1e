package io.crosscut.kafka.cut;

/**
 * A transaction that has records, but no control record, in a prefix of one partition.
 *
 * @param producerEpoch with {@code producerId}, identifies the transaction in all partitions, if
 *     its producer uses transaction version 2 (KIP-890)
 * @param isCommitted the cut has all its records, and a restore keeps them; otherwise it drops them
 */
public record OpenTransaction(
    long producerId, int producerEpoch, long firstOffset, boolean isCommitted) {
  public OpenTransaction markCommitted() {
    return new OpenTransaction(producerId, producerEpoch, firstOffset, true);
  }
}
