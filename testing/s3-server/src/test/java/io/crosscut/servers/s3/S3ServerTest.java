package io.crosscut.servers.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

class S3ServerTest {
  @Test
  void fourNodesServeWithoutTheOneThatTookAWrite(@TempDir Path directory) throws Exception {
    try (S3Server server = S3Server.startNodes(directory, 4, false);
        S3Client first = server.createClientBuilder().build();
        S3Client last =
            server
                .createClientBuilder()
                .endpointOverride(server.listEndpoints().getLast())
                .build()) {
      server.createVersionedBucket("receipts");
      first.putObject(request -> request.bucket("receipts").key("a"), RequestBody.fromString("1"));
      // MinIO releases a write lock after its reply, and a killed node's lock remains for a minute.
      last.headObject(request -> request.bucket("receipts").key("a"));

      server.killServer(0);

      last.putObject(request -> request.bucket("receipts").key("b"), RequestBody.fromString("2"));
      assertThat(
              last.getObjectAsBytes(request -> request.bucket("receipts").key("a")).asUtf8String())
          .isEqualTo("1");
    }
  }
}
