import io.crosscut.connector.external.*;
import io.crosscut.connector.source.*;
import io.crosscut.externalclient.*;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.cut.*;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.platform.Address;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.Callable;

/**
 * Usage: ClosureRounds SERVERS TOPIC_COUNT SECONDS. Calls a source as an agent does, ten times a second, and prints
 * the cost of each step in the second half. The extension needs the records that arrived within 5 ms of the proposal.
 */
public class ClosureRounds {
  static final Map<String, List<long[]>> samplesByStep = new LinkedHashMap<>();

  public static void main(String[] arguments) throws Exception {
    List<Address> servers = Arrays.stream(arguments[0].split(","))
        .map(text -> new Address(text.split(":")[0], Integer.parseInt(text.split(":")[1]))).toList();
    List<String> topics = java.util.stream.IntStream.range(0, Integer.parseInt(arguments[1])).mapToObj(index -> "topic-" + index).toList();
    KafkaConfig config = new KafkaConfig("bus", null, servers, topics, topics.size() == 1 ? 128 : 4096, null, null);
    try (KafkaSource source = new KafkaSource(() -> config); KafkaSource other = new KafkaSource(() -> config)) {
      Marker marker = source.openSnapshot().getMarker(0);
      SourceCursor cursor = source.openCursor(marker);
      long[] shippedBytes = {0};
      RecordSink sink = (_, _, _, length) -> shippedBytes[0] += length;
      long startNanos = System.nanoTime();
      long durationNanos = Long.parseLong(arguments[2]) * 1_000_000_000;
      boolean isWarm = false;
      while (System.nanoTime() - startNanos < durationNanos) {
        if (!isWarm && System.nanoTime() - startNanos > durationNanos / 2) {
          isWarm = true;
          samplesByStep.clear();
          shippedBytes[0] = 0;
        }
        Marker previous = marker;
        long epoch = marker.epoch() + 1;
        long epochEndNanos = System.nanoTime() + 100_000_000;
        Position ends = measureStep("observation", source::observeEnds);
        Marker proposed = measureStep("proposal", () -> {
          Marker result = source.includeObservedEnds(source.placeMarkers(epoch, epoch, previous).getFirst(), ends);
          source.listStreamIds();
          return result;
        });
        Thread.sleep(5);
        CutState tail = CutCodec.decodeMarker(other.readTail());
        List<ExternalDependency> required = new ArrayList<>(measureStep("tokens", () -> readTokens(source, previous, proposed)));
        tail.partitions().forEach(partition -> required.add(new PositionDependency(
            CutCoverage.computeStreamId(tail.clusterId(), partition.id()), 0, partition.prefix().endOffset())));
        Marker closed = measureStep("extension", () -> {
          CutClosure.MarkerExtension extension = source.extendMarker(proposed, required);
          if (!extension.missing().isEmpty()) {
            throw new IllegalStateException("missing: " + extension.missing());
          }
          readTokens(source, proposed, extension.marker());
          return extension.marker();
        });
        measureStep("shipping", () -> {
          while (!cursor.readToMarker(closed, 256 << 10, sink)) {}
          return null;
        });
        measureStep("open epoch", () -> {
          while (System.nanoTime() < epochEndNanos) {
            long beforeBytes = shippedBytes[0];
            cursor.readOpenEpoch(epoch + 1, 256 << 10, sink);
            if (shippedBytes[0] == beforeBytes) {
              Thread.sleep(Math.clamp((epochEndNanos - System.nanoTime()) / 1_000_000, 0, 20));
            }
          }
          return null;
        });
        marker = closed;
      }
      System.out.printf("%d cuts, %d MB, marker of %d bytes; step: p50 ms, p99 ms, CPU ms, requests, KB read%n",
          samplesByStep.get("proposal").size(), shippedBytes[0] / 1_000_000, marker.countPositionBytes());
      samplesByStep.forEach((step, samples) -> {
        long[] nanos = samples.stream().mapToLong(sample -> sample[0]).sorted().toArray();
        double[] means = new double[4];
        Arrays.setAll(means, index -> samples.stream().mapToLong(sample -> sample[index]).average().orElseThrow());
        System.out.printf("%s: %.1f %.1f %.1f %.1f %.0f%n", step, nanos[nanos.length / 2] / 1e6,
            nanos[nanos.length * 99 / 100] / 1e6, means[1] / 1e6, means[2], means[3] / 1e3);
      });
    }
  }

  static List<ExternalDependency> readTokens(KafkaSource source, Marker start, Marker end) throws Exception {
    DependencyAccumulator accumulator = new DependencyAccumulator();
    DependencySink sink = new DependencySink() {
      public void acceptDependency(ExternalDependency dependency) {
        accumulator.addDependency(dependency);
      }

      public void acceptUntrackedWrite() {
        throw new IllegalStateException("untracked write");
      }
    };
    DependencyCursor cursor = source.openDependencyCursor(start, end);
    while (!cursor.readDependencies(4 << 20, sink)) {}
    return accumulator.listDependencies();
  }

  static <T> T measureStep(String step, Callable<T> call) throws Exception {
    long[] before = readCounters();
    T result = call.call();
    long[] sample = readCounters();
    Arrays.setAll(sample, index -> sample[index] - before[index]);
    samplesByStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(sample);
    return result;
  }

  /** Returns the time, and this thread's CPU time, write calls (one for each request) and read bytes. */
  static long[] readCounters() throws Exception {
    List<String> lines = Files.readAllLines(Path.of("/proc/thread-self/io"));
    return new long[] {System.nanoTime(), ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        Long.parseLong(lines.get(3).split(" ")[1]), Long.parseLong(lines.get(0).split(" ")[1])};
  }
}
