package io.crosscut.standinclient;

/** A database row. Rows on different shards are distinct even if their keys are equal. */
public record Row(int shard, String key, byte[] value) {}
