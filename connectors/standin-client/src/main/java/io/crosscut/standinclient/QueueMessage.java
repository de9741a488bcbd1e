package io.crosscut.standinclient;

/** A message of one partition. */
public record QueueMessage(long offset, String key, byte[] value) {}
