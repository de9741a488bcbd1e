package io.crosscut.standin.audit;

import io.crosscut.standin.ServiceType;
import io.crosscut.standinclient.ServiceDirectory;

/**
 * The parts of a stand-in stream's name.
 *
 * @param topic empty unless the stream belongs to the queue
 * @param index the shard or partition by which clients address the stream
 */
record StreamName(ServiceType service, String topic, int index) {
  /** Splits a name that {@link ServiceDirectory} accepts. */
  static StreamName parse(String stream) {
    String[] parts = stream.split("/", -1);
    ServiceType service = ServiceType.fromStream(stream);
    return new StreamName(
        service,
        service == ServiceType.QUEUE ? parts[1] : "",
        Integer.parseInt(parts[parts.length - 1]));
  }
}
