package io.crosscut.standinclient;

/** A {@link WriteResult} with the message's partition and offset. */
public record PublishResult(String stream, long position, int partition, long offset) {}
