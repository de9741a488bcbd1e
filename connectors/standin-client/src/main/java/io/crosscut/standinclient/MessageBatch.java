package io.crosscut.standinclient;

import java.util.List;

/**
 * Messages at consecutive offsets.
 *
 * @param startOffset the partition's oldest retained offset
 * @param endOffset the offset of the partition's next message
 */
public record MessageBatch(List<QueueMessage> messages, long startOffset, long endOffset) {}
