package io.crosscut.consensus;

/**
 * A member's role in {@code term}.
 *
 * @param electedAfterRestart whether the leader or its voter has applied no new command since it
 *     started. Only then can lost disks have removed committed commands from the leader's log, so
 *     an application with evidence outside the group should consult it before it proposes.
 */
public record MemberStatus(State state, int term, boolean electedAfterRestart) {
  public static final MemberStatus INITIAL = new MemberStatus(State.RECOVERING, 0, false);

  /** What a member may do. */
  public enum State {
    /** Has not yet compared its disk with its peers', or has not caught up with them. */
    RECOVERING,
    FOLLOWER,
    /** Is elected and has applied every command of earlier terms. */
    LEADER
  }

  public boolean isLeader() {
    return state == State.LEADER;
  }
}
