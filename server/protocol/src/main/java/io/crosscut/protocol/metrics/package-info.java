/** Measurements over time that standbys keep for status. They take every time as an argument. */
package io.crosscut.protocol.metrics;
