package io.crosscut.agent.shipping;

import io.crosscut.protocol.frame.Transfer;
import java.util.List;

/**
 * The result of one read of a source.
 *
 * @param epoch the delta or part that the next read continues
 * @param caughtUp whether the read ended because there were no more records
 */
public record TransferBatch(List<Transfer> transfers, long epoch, boolean caughtUp) {}
