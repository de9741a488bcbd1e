package io.crosscut.protocol.writer;

import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import java.util.Comparator;

/** The order of an agent's processes in the writer election. The greatest gets a free vote. */
public record CandidateRank(long term, Priority priority, boolean isElected, long processId)
    implements Comparable<CandidateRank> {
  private static final Comparator<CandidateRank> ORDER =
      Comparator.comparingLong(CandidateRank::term)
          .thenComparing(CandidateRank::priority)
          .thenComparing(CandidateRank::isElected)
          .thenComparingLong(CandidateRank::processId);

  public static CandidateRank of(Candidate candidate) {
    return new CandidateRank(
        candidate.term() == null ? 0 : candidate.term().number(),
        candidate.priority(),
        candidate.elected(),
        candidate.processId());
  }

  @Override
  public int compareTo(CandidateRank other) {
    return ORDER.compare(this, other);
  }
}
