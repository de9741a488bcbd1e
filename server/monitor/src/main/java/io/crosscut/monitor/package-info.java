/** Metrics, health endpoints and the dashboard. */
package io.crosscut.monitor;
