package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.Event.EpochRange;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.support.Json;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Converts the CLI's JSON to events. A missing field is an error, so no check passes by default.
 */
final class CliOutput {
  private CliOutput() {}

  static StatusReading parseStatus(
      JsonNode status, int watcher, long startedAfterUs, long printedAfterUs, long receivedUs) {
    JsonNode ageMs = status.required("age_ms");
    return new StatusReading(
        watcher,
        startedAfterUs,
        printedAfterUs,
        receivedUs,
        status.required("saved_epoch").asLong(),
        ageMs.isNull() ? null : Math.round(ageMs.asDouble() * 1000),
        status.required("state").asString(),
        !status.required("newer_cuts_may_exist").asBoolean(),
        status.required("blocking_streams").findValuesAsString("stream"));
  }

  static CutMarkers parseMarkers(JsonNode cut) {
    Map<String, Long> positions = new TreeMap<>();
    Map<String, String> chains = new TreeMap<>();
    for (JsonNode stream : cut.required("streams")) {
      String name = stream.required("stream").asString();
      positions.put(name, stream.required("position").asLong());
      chains.put(name, stream.required("chain").asString());
    }
    return new CutMarkers(
        cut.required("epoch").asLong(),
        positions,
        Element.computeFingerprint(Json.MAPPER.writeValueAsBytes(chains)),
        cut.required("flagged").asBoolean());
  }

  static CutListing parseListing(JsonNode listing, long startedUs, long receivedUs) {
    return new CutListing(
        startedUs,
        receivedUs,
        new EpochRange(
            listing.required("oldest_epoch").asLong(), listing.required("newest_epoch").asLong()),
        listing
            .required("gaps")
            .valueStream()
            .map(
                gap ->
                    new EpochRange(gap.required("first").asLong(), gap.required("last").asLong()))
            .toList(),
        listing.required("cuts").valueStream().map(cut -> cut.required("epoch").asLong()).toList());
  }
}
