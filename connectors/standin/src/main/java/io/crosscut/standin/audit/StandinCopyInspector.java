package io.crosscut.standin.audit;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.audit.CopyInspector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks restored stand-ins through their client library. */
public final class StandinCopyInspector implements CopyInspector {
  @FunctionalInterface
  private interface ClientCall {
    String callServices(OpenCopy copy) throws IOException;
  }

  private record OpenCopy(
      ClusterView config,
      ReservedState resolvedState,
      ServiceReader reader,
      StandinClient client) {}

  private final Path directory;
  private final List<SourceTopology> sources;
  private final ReservedState cutState;
  private @Nullable OpenCopy openCopy;

  public StandinCopyInspector(Path directory, List<SourceTopology> sources) throws IOException {
    this.directory = directory;
    this.sources = sources;
    cutState = ReservedState.readFrom(directory, sources);
  }

  @Override
  public SourceConfig disableExpiry(SourceConfig source) {
    StandinConfig standin = (StandinConfig) source;
    return new StandinConfig(
        standin.name(),
        standin.service(),
        standin.address(),
        standin.dataDirectory(),
        standin.streams(),
        null,
        standin.backlogLimitBytes(),
        standin.httpAddress());
  }

  @Override
  public void openCopy(ClusterView copy) throws IOException {
    for (StandinConfig standin : copy.listSources(StandinConfig.class)) {
      if (!standin.dataDirectory().startsWith(directory)) {
        throw new IOException("'" + standin.name() + "' is not confined to " + directory);
      }
    }
    ReservedState resolvedState = ReservedState.readFrom(directory, sources);
    StandinClient client = new StandinClient(ServiceDirectories.fromConfig(copy));
    openCopy = new OpenCopy(copy, resolvedState, new ServiceReader(client, cutState), client);
  }

  @Override
  public String verifyServices(ClusterView production) throws IOException {
    return runCall(copy -> CopyChecks.verifyIdentity(copy.client, copy.config, production));
  }

  @Override
  public String verifyTransactions() throws IOException {
    return runCall(
        copy -> CopyChecks.verifyTransactions(copy.client, cutState, copy.resolvedState));
  }

  @Override
  public void scanStream(String stream, MutationVisitor visitor) throws IOException {
    var _ =
        runCall(
            copy -> {
              copy.reader.readStream(stream, visitor);
              return stream;
            });
  }

  @Override
  public String describeScannedData() {
    return requireNonNull(openCopy).reader.describeCounts();
  }

  @Override
  public String verifyWrites() throws IOException {
    return runCall(
        copy -> CopyChecks.verifyWrites(copy.client, cutState.entriesByStream().keySet()));
  }

  private String runCall(ClientCall call) throws IOException {
    try {
      return call.callServices(requireNonNull(openCopy));
    } catch (StandinException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    if (openCopy != null) {
      openCopy.client.close();
    }
  }
}
