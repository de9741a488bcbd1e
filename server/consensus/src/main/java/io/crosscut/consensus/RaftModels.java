package io.crosscut.consensus;

import io.crosscut.consensus.Envelope.Append;
import io.crosscut.consensus.Envelope.AppendFailure;
import io.crosscut.consensus.Envelope.AppendSuccess;
import io.crosscut.consensus.Envelope.Body;
import io.crosscut.consensus.Envelope.OfferSnapshot;
import io.crosscut.consensus.Envelope.Report;
import io.crosscut.consensus.Envelope.RequestSnapshot;
import io.crosscut.consensus.Envelope.RequestVote;
import io.crosscut.consensus.Envelope.SnapshotPart;
import io.crosscut.consensus.Envelope.Vote;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts between MicroRaft's model objects and the records that are sent and stored. Membership
 * is fixed, a snapshot is one chunk, and neither queries nor leadership transfers are used.
 */
final class RaftModels {
  /** A member's name. */
  record Endpoint(String name) implements RaftEndpoint {
    @Override
    public String getId() {
      return name;
    }
  }

  private final RaftModelFactory factory = new DefaultRaftModelFactory();
  private final String groupId;
  private final Endpoint self;
  private final RaftGroupMembersView membersView;

  RaftModels(GroupConfig config) {
    groupId = config.self().role().toString();
    self = new Endpoint(config.self().name());
    List<RaftEndpoint> members =
        Stream.concat(Stream.of(self.name), config.peers().keySet().stream())
            .sorted()
            .<RaftEndpoint>map(Endpoint::new)
            .toList();
    membersView =
        factory
            .createRaftGroupMembersViewBuilder()
            .setMembers(members)
            .setVotingMembers(members)
            .build();
  }

  String getGroupId() {
    return groupId;
  }

  static String getName(RaftEndpoint endpoint) {
    return (String) endpoint.getId();
  }

  static Entry toEntry(BaseLogEntry entry) {
    return new Entry(entry.getTerm(), entry.getIndex(), (byte[]) entry.getOperation());
  }

  RestoredRaftState toRestoredState(RaftStorage storage) {
    String votedFor = storage.getVotedFor();
    Entry snapshot = storage.getSnapshot();
    return new RestoredRaftState(
        factory
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(true)
            .build(),
        membersView,
        factory
            .createRaftTermPersistentStateBuilder()
            .setTerm(storage.getTerm())
            .setVotedFor(votedFor == null ? null : new Endpoint(votedFor))
            .build(),
        snapshot.index() == 0
            ? null
            : factory
                .createSnapshotEntryBuilder()
                .setTerm(snapshot.term())
                .setIndex(snapshot.index())
                .setSnapshotChunks(List.of(toChunk(snapshot.getPosition(), snapshot.content())))
                .setGroupMembersView(membersView)
                .build(),
        toLogEntries(storage.listEntries()));
  }

  static Body toBody(RaftMessage message, long commitIndex) {
    int term = message.getTerm();
    return switch (message) {
      case PreVoteRequest request ->
          new RequestVote(
              term, true, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case VoteRequest request ->
          new RequestVote(
              term, false, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> new Vote(term, true, response.isGranted());
      case VoteResponse response -> new Vote(term, false, response.isGranted());
      case AppendEntriesRequest request ->
          new Append(
              term,
              new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
              toEntryBatch(request.getLogEntries()),
              request.getCommitIndex(),
              request.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse response ->
          new AppendSuccess(
              term, response.getLastLogIndex(), response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse response ->
          new AppendFailure(
              term,
              response.getExpectedNextIndex(),
              commitIndex,
              response.getFlowControlSequenceNumber());
      case InstallSnapshotRequest request ->
          new OfferSnapshot(
              term,
              new LogPosition(request.getSnapshotTerm(), request.getSnapshotIndex()),
              request.getFlowControlSequenceNumber());
      default -> throw new IllegalArgumentException("unsupported Raft message " + message);
    };
  }

  RaftMessage toMessage(String senderName, Body body) {
    Endpoint sender = new Endpoint(senderName);
    return switch (body) {
      case RequestVote(int term, boolean preVote, LogPosition last) when preVote ->
          factory
              .createPreVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.term())
              .setLastLogIndex(last.index())
              .build();
      case RequestVote(int term, _, LogPosition last) ->
          factory
              .createVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.term())
              .setLastLogIndex(last.index())
              .setSticky(true)
              .build();
      case Vote vote when vote.preVote() ->
          factory
              .createPreVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(vote.term())
              .setGranted(vote.granted())
              .build();
      case Vote vote ->
          factory
              .createVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(vote.term())
              .setGranted(vote.granted())
              .build();
      case Append append ->
          factory
              .createAppendEntriesRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(append.term())
              .setPreviousLogTerm(append.previous().term())
              .setPreviousLogIndex(append.previous().index())
              .setLogEntries(toLogEntries(append.entries()))
              .setCommitIndex(append.commitIndex())
              .setFlowControlSequenceNumber(append.flowSequence())
              .build();
      case AppendSuccess success ->
          factory
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(success.term())
              .setLastLogIndex(success.lastIndex())
              .setFlowControlSequenceNumber(success.flowSequence())
              .build();
      case AppendFailure failure ->
          factory
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(failure.term())
              .setExpectedNextIndex(failure.expectedNextIndex())
              .setFlowControlSequenceNumber(failure.flowSequence())
              .build();
      case OfferSnapshot offer ->
          factory
              .createInstallSnapshotRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(offer.term())
              .setSenderLeader(true)
              .setSnapshotTerm(offer.position().term())
              .setSnapshotIndex(offer.position().index())
              .setTotalSnapshotChunkCount(1)
              .setSnapshottedMembers(List.of(sender))
              .setGroupMembersView(membersView)
              .setFlowControlSequenceNumber(offer.flowSequence())
              .build();
      case Report _, RequestSnapshot _, SnapshotPart _ ->
          throw new IllegalArgumentException(body + " is not one of MicroRaft's messages");
    };
  }

  /** MicroRaft limits a batch by count only. It continues after the last acknowledged entry. */
  private static List<Entry> toEntryBatch(List<LogEntry> logEntries) {
    List<Entry> batch = new ArrayList<>();
    long batchBytes = 0;
    for (LogEntry logEntry : logEntries) {
      Entry entry = toEntry(logEntry);
      batchBytes += entry.content().length;
      if (batchBytes > GroupMember.MAX_COMMAND_BYTES) {
        break;
      }
      batch.add(entry);
    }
    return batch;
  }

  private List<LogEntry> toLogEntries(List<Entry> entries) {
    return entries.stream()
        .map(
            entry ->
                factory
                    .createLogEntryBuilder()
                    .setTerm(entry.term())
                    .setIndex(entry.index())
                    .setOperation(entry.content())
                    .build())
        .toList();
  }

  private SnapshotChunk toChunk(LogPosition position, byte[] content) {
    return factory
        .createSnapshotChunkBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .setOperation(content)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(membersView)
        .build();
  }
}
