package com.lumendome.control.wire;

import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LoggedChange;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A Raft message as it travels between members.
 *
 * @param base the sender's snapshot, which names its cluster and generation
 * @param index and {@code indexTerm}: the entry that the message is about
 * @param yes whether a vote is granted, or a request for one is sticky
 * @param epoch of the sender's generation; release 0.6.1 does not say
 */
public record RaftLetter(
    Kind kind,
    String from,
    LogPosition base,
    int term,
    long index,
    int indexTerm,
    boolean yes,
    long commit,
    long query,
    long flow,
    List<LoggedChange> entries,
    @Nullable Long epoch) {
  public static final String GROUP = "control";
  public static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  public enum Kind {
    APPEND,
    APPENDED,
    NOT_APPENDED,
    ASK_VOTE,
    VOTE,
    ASK_PRE_VOTE,
    PRE_VOTE,
    /**
     * The leader offers its snapshot. A member that lacks that entry fetches it by the feed. To one
     * that has it, this is a heartbeat that commits it.
     */
    SNAPSHOT
  }

  /** A member, as the library knows it. */
  public record Peer(String id) implements RaftEndpoint {
    @Override
    public Object getId() {
      return id;
    }
  }

  /**
   * Carries a change through the library until it is stored. The library keeps its last 20,000
   * entries whatever their size, so they must be empty.
   */
  public static final class Parcel {
    private @Nullable LogChange change;

    public Parcel(@Nullable LogChange change) {
      this.change = change;
    }

    LogChange take() {
      LogChange taken = Objects.requireNonNull(change, "an entry is stored twice");
      change = null;
      return taken;
    }
  }

  private record Head(String from, LogPosition base, long epoch, int term) {
    RaftLetter vote(Kind kind, long index, int indexTerm, boolean yes) {
      return new RaftLetter(
          kind, from, base, term, index, indexTerm, yes, 0, 0, 0, List.of(), epoch);
    }

    RaftLetter reply(Kind kind, long index, long query, long flow) {
      return new RaftLetter(
          kind, from, base, term, index, 0, false, 0, query, flow, List.of(), epoch);
    }

    RaftLetter append(
        Kind kind,
        long index,
        int indexTerm,
        long commit,
        long query,
        long flow,
        List<LoggedChange> batch) {
      return new RaftLetter(
          kind, from, base, term, index, indexTerm, false, commit, query, flow, batch, epoch);
    }
  }

  public static RaftLetter of(RaftMessage message, LogHistory history, long epoch) {
    LogPosition base = history.snapshot().at();
    Head head = new Head(message.getSender().getId().toString(), base, epoch, message.getTerm());
    return switch (message) {
      case AppendEntriesRequest m when !history.reachesBackTo(m.getPreviousLogIndex()) ->
          head.append(
              Kind.SNAPSHOT,
              base.index(),
              base.term(),
              base.index(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              List.of());
      case AppendEntriesRequest m ->
          head.append(
              Kind.APPEND,
              m.getPreviousLogIndex(),
              m.getPreviousLogTerm(),
              m.getCommitIndex(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              LoggedChange.batch(
                  history.between(
                      m.getPreviousLogIndex(),
                      m.getPreviousLogIndex() + m.getLogEntries().size())));
      case AppendEntriesSuccessResponse m ->
          head.reply(
              Kind.APPENDED,
              m.getLastLogIndex(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          head.reply(
              Kind.NOT_APPENDED,
              m.getExpectedNextIndex(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber());
      case VoteRequest m ->
          head.vote(Kind.ASK_VOTE, m.getLastLogIndex(), m.getLastLogTerm(), m.isSticky());
      case VoteResponse m -> head.vote(Kind.VOTE, 0, 0, m.isGranted());
      case PreVoteRequest m ->
          head.vote(Kind.ASK_PRE_VOTE, m.getLastLogIndex(), m.getLastLogTerm(), false);
      case PreVoteResponse m -> head.vote(Kind.PRE_VOTE, 0, 0, m.isGranted());
      case InstallSnapshotRequest m ->
          head.append(
              Kind.SNAPSHOT,
              m.getSnapshotIndex(),
              m.getSnapshotTerm(),
              m.getSnapshotIndex(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              List.of());
      default -> throw new IllegalArgumentException("no member sends " + message);
    };
  }

  public Generation generation() {
    return new Generation(base.generation(), Objects.requireNonNullElse(epoch, Ancestry.NO_EPOCH));
  }

  /**
   * For a library that started at this position. It takes the term of that entry for the term of
   * all before it. They are committed, so they are the leader's too.
   */
  public RaftMessage message(LogPosition start) {
    Peer sender = new Peer(from);
    return switch (kind) {
      case APPEND, SNAPSHOT ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogIndex(index)
              .setPreviousLogTerm(index > 0 && index < start.index() ? start.term() : indexTerm)
              .setCommitIndex(commit)
              .setQuerySequenceNumber(query)
              .setFlowControlSequenceNumber(flow)
              .setLogEntries(entries.stream().map(RaftLetter::toModel).toList())
              .build();
      case APPENDED ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(index)
              .setQuerySequenceNumber(query)
              .setFlowControlSequenceNumber(flow)
              .build();
      case NOT_APPENDED ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(index)
              .setQuerySequenceNumber(query)
              .setFlowControlSequenceNumber(flow)
              .build();
      case ASK_VOTE ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(index)
              .setLastLogTerm(indexTerm)
              .setSticky(yes)
              .build();
      case VOTE ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setGranted(yes)
              .build();
      case ASK_PRE_VOTE ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(index)
              .setLastLogTerm(indexTerm)
              .build();
      case PRE_VOTE ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setGranted(yes)
              .build();
    };
  }

  public static LoggedChange takeFromModel(LogEntry entry) {
    Parcel parcel = (Parcel) entry.getOperation();
    return new LoggedChange(entry.getIndex(), entry.getTerm(), parcel.take());
  }

  /** Of an entry that the history has already. */
  public static LogEntry toStoredModel(LoggedChange entry) {
    return toModel(entry, new Parcel(null));
  }

  private static LogEntry toModel(LoggedChange entry) {
    return toModel(entry, new Parcel(entry.change()));
  }

  private static LogEntry toModel(LoggedChange entry, Parcel parcel) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm(entry.term())
        .setOperation(parcel)
        .build();
  }
}
