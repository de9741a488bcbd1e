package io.crosscut.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.StoredFrames;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One end of a TCP-like connection: ordered, with a window, and lossy only when it closes. */
final class SimulatedConnection implements Connection {
  /** The bytes that can be sent but not yet delivered to the peer's handler. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int NOMINAL_MESSAGE_BYTES = 100;
  private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** What travels to the peer. */
  private sealed interface Segment {}

  /** A message as it will be delivered, and its size on the wire. */
  private record Data(Message message, int wireBytes) implements Segment {}

  private enum Control implements Segment {
    OPEN,
    /** Part of a message. */
    PROGRESS,
    CLOSE
  }

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final ConnectionHandler handler;
  private final Route route;
  private final SendQueues sendQueues;
  private final boolean initiator;
  private final Queue<Data> unsent = new ArrayDeque<>();
  private final Deque<Segment> inFlight = new ArrayDeque<>();
  private @Nullable SimulatedConnection peer;
  private long queuedBytes;
  private long inFlightBytes;
  private long transmittedHeadBytes;
  private long transmittedAtNanos;
  private boolean waitingForLink;
  private boolean opened;
  private boolean closed;

  SimulatedConnection(
      SimulatedNetwork network,
      SimulatedProcess process,
      ConnectionHandler handler,
      Route route,
      SendQueues sendQueues,
      boolean initiator) {
    this.network = network;
    this.process = process;
    this.handler = handler;
    this.route = route;
    this.sendQueues = sendQueues;
    this.initiator = initiator;
  }

  @Override
  public void send(Message message) {
    if (!closed && opened) {
      network.filterMessage(process, message).forEach(this::enqueueMessage);
    }
  }

  private void enqueueMessage(Message message) {
    Data data = createData(message);
    if (data.wireBytes() > Message.MAX_BYTES) {
      throw new IllegalArgumentException(
          "message of " + data.wireBytes() + " bytes exceeds Message.MAX_BYTES");
    }
    process.getHost().countMessage(data.wireBytes());
    unsent.add(data);
    addQueuedBytes(data.wireBytes());
    transmitUnsent();
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public Optional<PeerIdentity> getPeerIdentity() {
    return Optional.empty();
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    unsent.clear();
    addQueuedBytes(-queuedBytes);
    network.removeConnection(this);
    if (peer != null && process.getHost().isPoweredOn()) {
      transmitSegment(Control.CLOSE);
    }
    if (opened || initiator) {
      process.getPlatform().loop().execute(() -> handler.onClose(this));
    }
  }

  SimulatedProcess getProcess() {
    return process;
  }

  boolean usesRoute(Route other) {
    return route.equals(other);
  }

  /** Closes the connection and loses a random suffix of the messages in flight. */
  void abort(RandomGenerator random) {
    if (!closed) {
      for (int lostCount = random.nextInt(inFlight.size() + 1); lostCount > 0; lostCount--) {
        inFlight.removeLast();
      }
      close();
    }
  }

  void closeUnlessOpened() {
    if (!opened) {
      close();
    }
  }

  /** Answers the connection attempt of {@code client}. */
  void accept(SimulatedConnection client) {
    peer = client;
    client.peer = this;
    transmitSegment(Control.OPEN);
  }

  void completeTransmission(int byteCount) {
    waitingForLink = false;
    if (!closed) {
      advanceUnsent(byteCount);
      if (process.getSimulation().getNowNanos() - transmittedAtNanos > PROGRESS_INTERVAL_NANOS) {
        transmitSegment(Control.PROGRESS);
      }
      transmitUnsent();
    }
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    sendQueues.addBytes(byteCount, queuedBytes);
  }

  private Data createData(Message message) {
    if (!network.isSerializationEnabled()) {
      return new Data(message, NOMINAL_MESSAGE_BYTES + getPayloadBytes(message));
    }
    byte[] bytes = BinaryCodec.encode((ProtocolMessage) message, ProtocolMessage.class);
    try {
      return new Data(
          BinaryCodec.decode(bytes, ProtocolMessage.class), Integer.BYTES + bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int getPayloadBytes(Message message) {
    return switch (message) {
      case Frame frame -> frame.payload().length;
      case DirectFrame(Frame frame) -> frame.payload().length;
      case RepairReply reply -> sumPayloadBytes(reply.frames());
      case Reply(_, StoredFrames(List<Frame> frames)) -> sumPayloadBytes(frames);
      default -> 0;
    };
  }

  private static int sumPayloadBytes(List<Frame> frames) {
    return frames.stream().mapToInt(frame -> frame.payload().length).sum();
  }

  private void transmitUnsent() {
    while (!unsent.isEmpty() && !waitingForLink && inFlightBytes < WINDOW_BYTES) {
      SharedLink link = route.findBottleneck();
      if (link == null) {
        advanceUnsent(unsent.element().wireBytes());
      } else {
        waitingForLink = true;
        link.addSender(this);
      }
    }
  }

  private void advanceUnsent(int byteCount) {
    addQueuedBytes(-byteCount);
    route.sentBytes += byteCount;
    transmittedHeadBytes += byteCount;
    while (!unsent.isEmpty() && unsent.element().wireBytes() <= transmittedHeadBytes) {
      Data data = unsent.remove();
      transmittedHeadBytes -= data.wireBytes();
      inFlightBytes += data.wireBytes();
      transmitSegment(data);
    }
  }

  /** Each arrival delivers the oldest segment, so that jitter does not reorder them. */
  private void transmitSegment(Segment segment) {
    inFlight.add(segment);
    transmittedAtNanos = process.getSimulation().getNowNanos();
    route.transmit(this::handleArrival);
  }

  private void handleArrival() {
    SimulatedConnection receiver = requireNonNull(peer);
    if (!receiver.closed) {
      receiver.process.runTask(this::deliverSegment);
    } else if (!closed && receiver.process.getHost().isPoweredOn()) {
      // A host resets a connection that it does not know, for example after a reboot.
      receiver.transmitSegment(Control.CLOSE);
    }
  }

  private void deliverSegment() {
    Segment segment = inFlight.poll();
    if (segment instanceof Data data) {
      inFlightBytes -= data.wireBytes();
      transmitUnsent();
    }
    SimulatedConnection receiver = requireNonNull(peer);
    if (segment != null && !receiver.closed) {
      receiver.receiveSegment(segment);
    }
  }

  private void receiveSegment(Segment segment) {
    if (segment instanceof Data data) {
      process.getHost().countMessage(data.wireBytes());
      handler.onMessage(this, data.message);
    } else if (segment.equals(Control.OPEN)) {
      opened = true;
      if (initiator) {
        transmitSegment(Control.OPEN);
      }
      handler.onOpen(this);
    } else if (segment.equals(Control.PROGRESS)) {
      handler.onProgress(this);
    } else {
      close();
    }
  }
}
