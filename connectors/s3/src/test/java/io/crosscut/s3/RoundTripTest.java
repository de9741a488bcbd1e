package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.RawHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Writes generated objects, backs them up through takeovers, restores them, and compares both
 * buckets. {@code -Dfuzz.scale} multiplies the number of seeds, and {@code -Dfuzz.seed} is the
 * first.
 */
class RoundTripTest {
  private static final int OPERATION_COUNT = 25;
  private static final int KEY_COUNT = 8;
  private static final List<String> KEY_FRAGMENTS =
      List.of(
          "a",
          "Z",
          "0",
          " ",
          "+",
          "%",
          "%2F",
          "%41",
          "&",
          "=",
          "?",
          "#",
          "\"",
          "'",
          "<",
          ">",
          "*",
          "\\",
          "~",
          ":",
          ";",
          "[",
          "..",
          "\t",
          "\n",
          "\r",
          "\u0001",
          "\u007F",
          "é",
          "e\u0301",
          "日本",
          "\uFEFF",
          "\uFFFD",
          "\uD83D\uDE00",
          "?versionId=1",
          "null");
  private static final List<String> VALUE_FRAGMENTS =
      List.of(
          "a",
          "B",
          " ",
          "  ",
          "\t",
          ",",
          ", ",
          ";",
          "=",
          "\"",
          "%41",
          "+",
          "\\",
          ":",
          "é",
          "É",
          "\u00A0",
          "日本",
          "\uD83D\uDE00",
          "=?UTF-8?B?w6k=?=");
  private static final List<String> HEADER_NAMES =
      List.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "content-type",
          "x-amz-meta-owner",
          "x-amz-meta-a_b.c",
          "x-amz-meta-x-amz-meta-");
  private static final List<Integer> CONTENT_SIZES =
      List.of(0, 0, 1, 1, 100, 1000, 20_000, 131_072, 1 << 20, (1 << 20) + 1);

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("fuzz.seed", 0);
    return LongStream.range(firstSeed, firstSeed + 3L * Integer.getInteger("fuzz.scale", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredBucketEqualsProduction(long seed, @TempDir Path stateDirectory) throws Exception {
    Random random = new Random(seed);
    List<String> keys =
        IntStream.range(0, KEY_COUNT).mapToObj(index -> createKey(random, index)).toList();
    try (TestBucket production = new TestBucket();
        TestBucket destination = new TestBucket()) {
      production.actions = List.of("s3:*");
      destination.actions = List.of("s3:*");
      Bucket writer =
          production.registerResource(new Bucket(production.createConfig(), Duration.ofMinutes(1)));
      S3Client tracked = production.openTrackedClient(production.openTracker());
      for (int count = 0; count < KEY_COUNT; count++) {
        putObject(random, writer, selectElement(random, keys));
      }
      TestBackup backup = TestBackup.seedBucket(production);
      for (int count = 0; count < OPERATION_COUNT; count++) {
        DependencyContext context = new DependencyContext();
        try (DependencyContext.Scope _ = context.makeCurrent()) {
          runOperation(random, production, writer, tracked, keys);
        }
        backup.cutDependencies(context.getToken().dependencies());
        assertThat(backup.missing).isEmpty();
        if (random.nextInt(12) == 0) {
          backup.source.close();
          backup.source = production.openSource();
        }
      }
      backup.cutAllItems();

      assertThat(new S3Connector().loadSource(backup, destination.createConfig(), stateDirectory))
          .isEmpty();

      assertThat(describeObjects(destination)).isEqualTo(describeObjects(production));
    }
  }

  private static void runOperation(
      Random random, TestBucket production, Bucket writer, S3Client tracked, List<String> keys)
      throws IOException {
    String name = production.name;
    String key = selectElement(random, keys);
    String otherKey = selectElement(random, keys);
    try {
      switch (random.nextInt(6)) {
        case 0 -> production.deleteKey(tracked, key);
        case 1 -> production.putText(tracked, key, "text " + random.nextInt());
        case 2 ->
            tracked.copyObject(
                request ->
                    request
                        .sourceBucket(name)
                        .sourceKey(otherKey)
                        .destinationBucket(name)
                        .destinationKey(key + "c"));
        default -> {
          putObject(random, writer, key);
          tracked.headObject(request -> request.bucket(name).key(otherKey));
        }
      }
    } catch (NoSuchKeyException _) {
      // The other key is deleted.
    }
  }

  /** No key is the directory of another, which MinIO does not support. */
  private static String createKey(Random random, int index) {
    StringBuilder key = new StringBuilder(random.nextInt(8) == 0 ? "/" : "");
    boolean isLong = random.nextInt(8) == 0;
    for (int depth = isLong ? 4 : random.nextInt(3); depth > 0; depth--) {
      key.append(joinFragments(random, KEY_FRAGMENTS))
          .append("d".repeat(isLong ? 190 : 1))
          .append('/');
    }
    return key.append(index).append(joinFragments(random, KEY_FRAGMENTS)).toString();
  }

  private static void putObject(Random random, Bucket writer, String key) throws IOException {
    Map<String, String> headers = new HashMap<>();
    for (String name : HEADER_NAMES) {
      if (random.nextInt(3) == 0) {
        byte[] value =
            joinFragments(random, VALUE_FRAGMENTS)
                .getBytes(random.nextInt(5) == 0 ? ISO_8859_1 : UTF_8);
        headers.put(name, new String(value, ISO_8859_1));
      }
    }
    byte[] content = new byte[selectElement(random, CONTENT_SIZES)];
    random.nextBytes(content);
    writer.callServer(
        "write",
        RawHeaders.addHeaders(
            headers,
            client ->
                client.putObject(
                    request -> request.bucket(writer.getName()).key(key),
                    RequestBody.fromBytes(content))));
  }

  /** Returns, by key, the headers and a hash of the content. */
  private static Map<String, String> describeObjects(TestBucket bucket) {
    Map<String, String> descriptions = new TreeMap<>();
    S3Client client = bucket.plainClient;
    for (S3Object object :
        client.listObjectsV2Paginator(r -> r.bucket(bucket.name).encodingType("url")).contents()) {
      var reply = client.getObjectAsBytes(r -> r.bucket(bucket.name).key(object.key()));
      descriptions.put(
          object.key(),
          Md5Utils.md5AsBase64(reply.asByteArrayUnsafe())
              + HEADER_NAMES.stream()
                  .map(reply.response().sdkHttpResponse()::matchingHeaders)
                  .toList());
    }
    return descriptions;
  }

  private static String joinFragments(Random random, List<String> fragments) {
    return IntStream.range(0, random.nextInt(5))
        .mapToObj(_ -> selectElement(random, fragments))
        .collect(Collectors.joining());
  }

  private static <T> T selectElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
