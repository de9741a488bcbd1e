package io.crosscut.systemtests.simulation;

/** A fault in effect, and the action that ends it. */
record Fault(String target, Runnable undo) {}
