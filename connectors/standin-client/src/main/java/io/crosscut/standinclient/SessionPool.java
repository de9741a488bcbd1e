package io.crosscut.standinclient;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.client.CausalContext;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The sessions of one client, which its scopes share. */
final class SessionPool implements Closeable {
  private final StreamTable streams;
  private final CausalContext context;
  private final Duration outageTimeout;
  private final ServiceImportVerifier importVerifier;
  private final Map<String, ServerSession> sessionsByStream = new ConcurrentHashMap<>();
  private final Map<InetSocketAddress, ServerSession> sessionsByAddress = new ConcurrentHashMap<>();
  private final Set<ServerSession> dedicatedSessions = ConcurrentHashMap.newKeySet();
  private final ImportReplacer importReplacer;
  private final ProofRefresher refresher;
  private final TransactionWindows transactionWindows = new TransactionWindows();
  private volatile boolean isClosed;

  SessionPool(ServiceDirectory directory, Duration outageTimeout) {
    streams = new StreamTable(directory);
    importVerifier = new ServiceImportVerifier(streams, outageTimeout);
    context = new CausalContext(directory.getClusterId(), directory.getTimeline(), importVerifier);
    this.outageTimeout = outageTimeout;
    importReplacer = new ImportReplacer(directory, context, sessionsByAddress.values());
    updateDirectory(directory);
    refresher = new ProofRefresher(directory, context, sessionsByAddress.values());
  }

  synchronized void updateDirectory(ServiceDirectory extended) {
    if (isClosed) {
      throw ServerSession.createClosedError();
    }
    getDirectory().checkExtension(extended);
    for (String stream : extended.getStreams()) {
      sessionsByStream.put(
          stream,
          sessionsByAddress.computeIfAbsent(extended.getAddress(stream), this::createSession));
    }
    streams.setDirectory(extended);
  }

  CausalContext getContext() {
    return context;
  }

  ServiceDirectory getDirectory() {
    return streams.getDirectory();
  }

  int getOutageTimeoutMs() {
    return (int) Math.min(Integer.MAX_VALUE, MILLISECONDS.convert(outageTimeout));
  }

  TransactionWindows getTransactionWindows() {
    return transactionWindows;
  }

  ServerSession getSession(String stream) {
    return requireNonNull(sessionsByStream.get(stream));
  }

  /** Opens a session with its own connection, so that bulk data does not delay other requests. */
  ServerSession openDedicatedSession(String stream) {
    ServerSession session = createSession(getDirectory().getAddress(stream));
    dedicatedSessions.add(session);
    if (isClosed) {
      closeDedicatedSession(session);
    }
    return session;
  }

  void closeDedicatedSession(ServerSession session) {
    dedicatedSessions.remove(session);
    session.close();
  }

  private ServerSession createSession(InetSocketAddress address) {
    return new ServerSession(
        streams, address, context, importReplacer, outageTimeout, SharedLoops::selectLoop);
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    refresher.close();
    importVerifier.close();
    sessionsByStream.values().forEach(ServerSession::close);
    dedicatedSessions.forEach(this::closeDedicatedSession);
  }
}
