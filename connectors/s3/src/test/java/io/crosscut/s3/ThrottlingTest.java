package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.s3.bucket.Bucket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The requests of these tests simulate the server, and contact none. */
class ThrottlingTest {
  private TestBucket bucket;

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket();
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void everyRequestOfABurstAboveTheLimitSucceeds(int statusCode) throws Exception {
    int requestCount = 32;
    Semaphore requestPool = new Semaphore(2);
    CountDownLatch refusals = new CountDownLatch(3 * requestCount);
    Bucket.Request<Boolean> request =
        _ -> {
          // The pool is full of production's requests until that many were refused.
          if (refusals.getCount() > 0 || !requestPool.tryAcquire()) {
            refusals.countDown();
            throw S3Exception.builder().statusCode(statusCode).build();
          }
          LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
          requestPool.release();
          return true;
        };
    try (Bucket client = new Bucket(bucket.createConfig(), Duration.ofMinutes(2));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> results = new ArrayList<>();
      for (int index = 0; index < requestCount; index++) {
        results.add(threads.submit(() -> client.callServer("read", request)));
      }

      for (Future<Boolean> result : results) {
        assertThat(result.get()).isTrue();
      }
    }
  }

  @Test
  void serverThatThrottlesEveryRequestIsUnavailableAndNotARefusal() throws Exception {
    try (Bucket client = new Bucket(bucket.createConfig(), Duration.ofMillis(200))) {
      assertThatThrownBy(
              () ->
                  client.callServer(
                      "read",
                      _ -> {
                        throw S3Exception.builder().statusCode(429).message("too many").build();
                      }))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("too many");
    }
  }
}
