package io.crosscut.standby.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.standby.read.RecentReports;
import java.util.List;
import java.util.Map;

/**
 * Derives from the agents' reports what they need to give the oldest epoch priority (rule 8). See
 * journal/burst-priority.md.
 */
public final class LinkScheduler {
  /**
   * The state of the link at one instant.
   *
   * @param extraLeadEpochs how much further than usual an agent may be ahead at full priority.
   *     During a catch-up, reports are so many epochs out of date that every agent would otherwise
   *     yield
   * @param queueingNanos the time for which the oldest sender's frames queue on a saturated link.
   *     If that link has one queue for each host, the other hosts cannot measure it
   */
  record Schedule(
      String oldestSender,
      long oldestEpoch,
      long secondOldestEpoch,
      long extraLeadEpochs,
      int backloggedCount,
      long queueingNanos) {
    /**
     * Returns {@code extraLeadEpochs} after the oldest epoch that a working agent other than {@code
     * agent} has to send.
     */
    long getOldestEpochOfOthers(String agent) {
      long epoch = agent.equals(oldestSender) ? secondOldestEpoch : oldestEpoch;
      return epoch == Long.MAX_VALUE ? epoch : epoch + extraLeadEpochs;
    }
  }

  private static final int BACKLOG_SPREAD_EPOCHS = 8;
  private static final long BACKLOG_TIME_CONSTANT_NANOS = MILLISECONDS.toNanos(700);
  private static final long RATE_TIME_CONSTANT_NANOS = SECONDS.toNanos(3);
  private static final long PEAK_TIME_CONSTANT_NANOS = MINUTES.toNanos(5);

  /** The link counts as saturated at this fraction of its peak rate. */
  private static final double SATURATED_FRACTION = 0.85;

  private final Clock clock;
  private final RecentReports<AgentReport> reports;
  private long foreignBacklogEpoch = Long.MAX_VALUE;
  private long updatedAtNanos;

  /** A decaying maximum of the longest backlog: it rises at once and falls gradually. */
  private double recentBacklogEpochs;

  /** An exponentially decaying sum of all agents' sent bytes, and so proportional to their rate. */
  private double recentBytes;

  private double peakBytes;

  public LinkScheduler(Clock clock) {
    this.clock = clock;
    reports = new RecentReports<>(clock);
    updatedAtNanos = clock.getMonotonicNanos();
  }

  void addReport(String agent, AgentReport report) {
    long previousBytes = getReports().getOrDefault(agent, report).sentBytes();
    recentBytes += (double) Math.max(0, report.sentBytes() - previousBytes);
    reports.addReport(agent, report);
  }

  /** Returns the recent reports, by agent name. */
  Map<String, AgentReport> getReports() {
    return reports.listRecent();
  }

  /** Sets the least {@link #findOldestBacklogEpoch} of the other groups, which share the link. */
  public void setForeignBacklogEpoch(long epoch) {
    foreignBacklogEpoch = epoch;
  }

  /** Returns the oldest epoch that a backlogged agent has to send, or {@code Long.MAX_VALUE}. */
  public long findOldestBacklogEpoch() {
    return getShippingReports().values().stream()
        .filter(report -> report.sendingEpoch() < report.markerEpoch())
        .mapToLong(AgentReport::sendingEpoch)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Call this periodically, with the agents of the sources that are assigned to this group. */
  Schedule updateSchedule(List<String> assignedAgents) {
    Map<String, AgentReport> shipping = getShippingReports();
    String oldestSender = "";
    long oldestEpoch = foreignBacklogEpoch;
    long secondOldestEpoch = foreignBacklogEpoch;
    long newestMarkerEpoch = 0;
    for (Map.Entry<String, AgentReport> agent : shipping.entrySet()) {
      long epoch = agent.getValue().sendingEpoch();
      secondOldestEpoch = Math.min(secondOldestEpoch, Math.max(oldestEpoch, epoch));
      oldestSender = epoch < oldestEpoch ? agent.getKey() : oldestSender;
      oldestEpoch = Math.min(oldestEpoch, epoch);
      newestMarkerEpoch = Math.max(newestMarkerEpoch, agent.getValue().markerEpoch());
    }
    long elapsedNanos = clock.getMonotonicNanos() - updatedAtNanos;
    updatedAtNanos += elapsedNanos;
    double decay = Math.exp((double) -elapsedNanos / BACKLOG_TIME_CONSTANT_NANOS);
    long backlogEpochs = Math.max(0, newestMarkerEpoch - oldestEpoch);
    recentBacklogEpochs = backlogEpochs + Math.max(0, recentBacklogEpochs - backlogEpochs) * decay;
    long catchUpEpochs = (long) recentBacklogEpochs - backlogEpochs;
    recentBytes *= Math.exp((double) -elapsedNanos / RATE_TIME_CONSTANT_NANOS);
    peakBytes =
        Math.max(
            recentBytes, peakBytes * Math.exp((double) -elapsedNanos / PEAK_TIME_CONSTANT_NANOS));
    // A bottleneck on the oldest sender's host causes the same queue, but then the total rate falls
    // when the other hosts yield.
    boolean isSaturated =
        backlogEpochs > BACKLOG_SPREAD_EPOCHS && recentBytes >= SATURATED_FRACTION * peakBytes;
    return new Schedule(
        oldestSender,
        oldestEpoch,
        secondOldestEpoch,
        catchUpEpochs,
        countBackloggedAgents(assignedAgents, oldestEpoch, BACKLOG_SPREAD_EPOCHS + catchUpEpochs),
        isSaturated ? findQueueingNanos(shipping, oldestSender) : 0);
  }

  private Map<String, AgentReport> getShippingReports() {
    Map<String, AgentReport> recent = getReports();
    recent.values().removeIf(report -> report.state() != AgentState.SHIPPING);
    return recent;
  }

  /** Returns the excess of the round trip of {@code agent} over the shortest in {@code reports}. */
  private static long findQueueingNanos(Map<String, AgentReport> reports, String agent) {
    AgentReport own = reports.get(agent);
    return own == null
        ? 0
        : reports.values().stream()
            .filter(other -> other.roundTripNanos() > 0)
            .mapToLong(other -> own.roundTripNanos() - other.roundTripNanos())
            .reduce(0, Math::max);
  }

  /** An agent that is unreachable counts, because after an outage all of them return together. */
  private int countBackloggedAgents(
      List<String> assignedAgents, long oldestEpoch, long spreadEpochs) {
    Map<String, AgentReport> recent = getReports();
    int count = 0;
    for (String agent : assignedAgents) {
      AgentReport report = recent.get(agent);
      if (report == null
          || (report.sendingEpoch() < report.markerEpoch()
              && report.sendingEpoch() - spreadEpochs < oldestEpoch)) {
        count++;
      }
    }
    return count;
  }
}
