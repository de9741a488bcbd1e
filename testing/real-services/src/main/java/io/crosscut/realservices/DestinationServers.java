package io.crosscut.realservices;

import io.crosscut.bench.services.RestoreDestination;
import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.check.RecordBatcher;
import io.crosscut.platform.Address;
import io.crosscut.platform.ResourceStack;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import io.crosscut.servers.s3.S3Server;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import software.amazon.awssdk.services.s3.S3Client;

/** A Kafka broker and an S3 server in the standby region, which take one restore at a time. */
final class DestinationServers implements Closeable {
  private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(1);

  /** Starts PostgreSQL on a restored data directory. */
  @FunctionalInterface
  interface DatabaseStarter {
    PostgresServer startDatabase(Path dataDirectory) throws IOException;
  }

  private final ResourceStack resources = new ResourceStack();
  private final KafkaCluster queue;
  private final S3Server objects;
  private int restoreCount;

  DestinationServers(Path directory) throws IOException, InterruptedException {
    ServerAccess.grantAccess(directory);
    CompletableFuture<KafkaCluster> startedQueue = new CompletableFuture<>();
    CompletableFuture<S3Server> startedObjects = new CompletableFuture<>();
    try {
      ParallelTasks.runAll(
          List.<Callable<Boolean>>of(
              () ->
                  startedQueue.complete(
                      resources.add(
                          KafkaCluster.startCluster(directory.resolve(Sources.QUEUE), 1))),
              () ->
                  startedObjects.complete(
                      resources.add(
                          S3Server.startServer(directory.resolve(Sources.OBJECTS), false)))));
    } catch (IOException | InterruptedException | RuntimeException e) {
      resources.close();
      throw e;
    }
    queue = startedQueue.join();
    objects = startedObjects.join();
  }

  /** The previous destination must be closed. */
  RestoreDestination createDestination(
      Path directory, Sources sources, StreamLayout layout, DatabaseStarter starter)
      throws IOException {
    String bucket = "restored-" + ++restoreCount;
    objects.createVersionedBucket(bucket);
    S3Server.writeCredentialsFile(
        directory.resolve("s3-credentials"), objects.getRootCredentials());
    Address broker = queue.listAddresses().getFirst();
    Path destinationFile =
        Files.writeString(
            directory.resolve("destination.toml"),
            """
            [[kafka]]
            name = "%s"
            bootstrap_servers = ["%s"]

            [[s3]]
            name = "%s"
            host = "%s"
            bucket = "%s"
            endpoints = ["%s"]
            region = "%s"
            credentials_file = "s3-credentials"
            journal_servers = ["%2$s"]
            """
                .formatted(
                    sources.queue().name(),
                    broker,
                    sources.objects().name(),
                    broker.host(),
                    bucket,
                    objects.getEndpoint(),
                    S3Server.REGION));
    return new RestoreDestination() {
      @Override
      public List<String> listRestoreOptions() {
        return List.of("--destination", destinationFile.toString());
      }

      @Override
      public void readRecords(
          Path outputDirectory,
          List<ChainSpec.Consume> consumers,
          boolean resumeConsumers,
          Function<String, RecordBatcher> batcherFactory)
          throws IOException, InterruptedException {
        ServerAccess.grantAccess(directory);
        ServerUser.transferOwnership(outputDirectory);
        RestoredServersReader reader = new RestoredServersReader(layout, batcherFactory);
        try (S3Client client = objects.createClientBuilder().build()) {
          ParallelTasks.runAll(
              List.<Callable<Boolean>>of(
                  () -> {
                    try (PostgresServer database =
                        starter.startDatabase(outputDirectory.resolve(sources.database().name()))) {
                      reader.readRows(database.createDataSource(PostgresCluster.APPLICATION_USER));
                      return true;
                    }
                  },
                  () -> {
                    reader.readTopics(queue.listAddresses(), consumers, resumeConsumers);
                    return true;
                  },
                  () -> {
                    reader.readObjects(client, bucket);
                    return true;
                  }));
        }
      }

      @Override
      public void close() throws IOException {
        deleteTopics();
        try (S3Client client = objects.createClientBuilder().build()) {
          client.deleteBucket(
              request ->
                  request
                      .bucket(bucket)
                      .overrideConfiguration(
                          overrides -> overrides.putHeader("x-minio-force-delete", "true")));
        }
      }
    };
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  /** The offsets of groups are deleted with their topics. */
  private void deleteTopics() throws IOException {
    try (Admin admin = queue.createAdmin()) {
      admin.deleteTopics(admin.listTopics().names().get()).all().get();
      queue
          .getBroker(0)
          .getProcess()
          .waitUntilReady(() -> admin.listTopics().names().get().isEmpty(), DELETION_TIMEOUT);
    } catch (ExecutionException e) {
      throw new IOException("cannot delete the restored topics: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while deleting the restored topics");
    }
  }
}
