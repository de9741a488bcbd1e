package io.crosscut.connector.restore;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Optional;

/** One source's verified state in a cut, for {@link ServerConnector}. Calls may be concurrent. */
public interface StagedSource {
  SourceTopology getTopology();

  /** Returns when the cut ended; empty if a resumed restore reaches no standby. */
  Optional<Instant> getCutEndTime();

  /** See {@link SourceWriter#scanStream}. */
  void scanStream(int streamIndex, MutationVisitor visitor) throws IOException;

  /** Opens a blob that {@link #scanStream} has named. */
  InputStream openBlob(BlobReference blob) throws IOException;
}
