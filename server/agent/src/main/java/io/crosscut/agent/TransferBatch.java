package io.crosscut.agent;

import io.crosscut.protocol.frame.Transfer;
import java.util.List;

/**
 * The result of one read of a source.
 *
 * @param epoch the delta or part that the next read continues
 * @param caughtUp whether the read ended because there were no more records
 */
record TransferBatch(List<Transfer> transfers, long epoch, boolean caughtUp) {}
