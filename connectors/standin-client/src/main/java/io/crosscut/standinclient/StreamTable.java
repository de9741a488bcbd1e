package io.crosscut.standinclient;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What the sessions of one client know about its streams. Thread-safe. */
final class StreamTable {
  private final ServiceDirectory initialDirectory;
  private final Set<String> openStreams = ConcurrentHashMap.newKeySet();
  private volatile ServiceDirectory directory;

  StreamTable(ServiceDirectory directory) {
    initialDirectory = directory;
    this.directory = directory;
  }

  ServiceDirectory getDirectory() {
    return directory;
  }

  void setDirectory(ServiceDirectory extended) {
    directory = extended;
  }

  /** Returns whether the server has confirmed that it serves the stream with the same routing. */
  boolean isOpen(String stream) {
    return openStreams.contains(stream);
  }

  void recordOpen(String stream) {
    openStreams.add(stream);
  }

  /** A client can adopt a stream before its server has read the edited configuration. */
  boolean isTemporaryRefusal(String stream, StandinException refusal) {
    return refusal.getCode() == StandinException.Code.NOT_ADMITTED
        || (refusal.getCode() == StandinException.Code.INVALID_REQUEST
            && !initialDirectory.getStreams().contains(stream));
  }
}
