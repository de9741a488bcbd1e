package io.crosscut.standinclient;

/** An object without its content. */
public record ObjectInfo(String key, long size, byte[] sha256) {}
