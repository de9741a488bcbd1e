package io.crosscut.agent.election;

import io.crosscut.agent.divergence.CopyTracker;
import io.crosscut.agent.election.SourceInspection.ComparedClaim;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.ComparedTail;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.WriterClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.session.Dialer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one witness of the {@link WriterElection} has answered on the current connection. */
public final class Ballot implements Dialer.Listener {

  private Runnable listener = () -> {};
  private List<CompetingClaim> containedClaims = List.of();
  private long round;
  private long lastGrantId;
  private @Nullable WriterVote vote;
  private @Nullable WriterVote checkedVote;

  /** The {@link CopyTracker} has taken the competitors of {@link #checkedVote}. */
  private boolean areCompetitorsTracked;

  /** Calls {@code listener} for each new vote and each change of the connection. */
  void setListener(Runnable listener) {
    this.listener = listener;
  }

  Optional<WriterVote> getVote() {
    return Optional.ofNullable(vote);
  }

  boolean isChecked() {
    return vote == null || vote.equals(checkedVote);
  }

  /** Takes the results for the competitors of this and other votes. */
  void recordComparisons(List<ComparedClaim> comparisons) {
    containedClaims =
        comparisons.stream()
            .filter(ComparedClaim::containsTail)
            .map(ComparedClaim::competitor)
            .toList();
  }

  /** Records that the source has been compared with {@code compared}. */
  void recordCheck(WriterVote compared) {
    checkedVote = compared;
    if (isGranted()) {
      lastGrantId = compared.grantId();
    }
    areCompetitorsTracked = false;
  }

  /** Records that this process has compared the last checked vote's competitors as the writer. */
  void recordTracking() {
    areCompetitorsTracked = true;
  }

  /** Returns the competitors that no writer has compared, also if the witness has since failed. */
  List<CompetingClaim> listUntrackedCompetitors() {
    return checkedVote == null || areCompetitorsTracked ? List.of() : checkedVote.competitors();
  }

  /** Returns whether this process has the vote, and has been compared with what precedes it. */
  public boolean isGranted() {
    return vote != null
        && isHeld()
        && checkedVote != null
        && checkedVote.round() == round
        && checkedVote.grantId() == vote.grantId();
  }

  /**
   * Returns the id of the last grant that {@link #isGranted}, also on a closed connection, or 0.
   */
  long getLastGrantId() {
    return lastGrantId;
  }

  /** Returns whether this process has the vote, so that no other process has it. */
  boolean isHeld() {
    return vote != null && vote.grantId() != 0 && vote.round() == round;
  }

  /** Stops counting the vote. The next claim returns it to the witness. */
  void releaseVote() {
    round++;
  }

  List<CompetingClaim> listRunningCompetitors() {
    return vote == null
        ? List.of()
        : vote.competitors().stream().filter(CompetingClaim::running).toList();
  }

  /** With {@code isSourceFailing}, the claim refuses no competitor, which may be a replacement. */
  WriterClaim createClaim(
      Candidate candidate,
      boolean hasBeenWriter,
      boolean isSourceFailing,
      long topologyEpoch,
      List<Long> grantIds) {
    return new WriterClaim(
        candidate,
        round,
        hasBeenWriter && candidate.tail() != null && isGranted(),
        candidate.priority() == Priority.WRITER && !isSourceFailing
            ? listRunningCompetitors().stream().map(CompetingClaim::id).toList()
            : List.of(),
        listComparedTails(candidate),
        topologyEpoch,
        grantIds);
  }

  /** Creates a claim of a {@link TakeoverElection}, whose competitors are no copies. */
  WriterClaim createTermClaim(
      Candidate candidate, boolean replacesPredecessor, long topologyEpoch, List<Long> grantIds) {
    return new WriterClaim(
        candidate,
        round,
        replacesPredecessor && candidate.tail() != null,
        List.of(),
        List.of(),
        topologyEpoch,
        grantIds);
  }

  private List<ComparedTail> listComparedTails(Candidate candidate) {
    return checkedVote == null || candidate.tail() == null || candidate.unreportedBreak() != null
        ? List.of()
        : checkedVote.competitors().stream()
            .filter(competitor -> supersedesClaim(candidate, competitor))
            .map(
                competitor ->
                    new ComparedTail(competitor.id(), competitor.candidate().listTailPositions()))
            .toList();
  }

  /**
   * Returns whether the witness can delete {@code competitor} once it has the claim of {@code
   * candidate}. A link outage has no writer, and each restart of an agent would otherwise add a
   * stored claim and evict another.
   */
  private boolean supersedesClaim(Candidate candidate, CompetingClaim competitor) {
    boolean isWriter = candidate.priority() == Priority.WRITER && areCompetitorsTracked;
    if (competitor.candidate().unreportedBreak() != null) {
      return isWriter;
    }
    return !competitor.running()
        && (isWriter
            || (containedClaims.contains(competitor)
                && competitor.candidate().sequence().equals(candidate.sequence())));
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof WriterVote received) {
      vote = received;
      listener.run();
    }
  }

  @Override
  public void onDisconnected() {
    vote = null;
    releaseVote();
    listener.run();
  }
}
