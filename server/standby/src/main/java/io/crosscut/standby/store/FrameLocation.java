package io.crosscut.standby.store;

/** A frame in the log. */
record FrameLocation(int index, long position, int payloadBytes) {}
