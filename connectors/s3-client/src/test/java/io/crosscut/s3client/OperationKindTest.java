package io.crosscut.s3client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Request;

class OperationKindTest {
  @Test
  void everyOperationOfTheClientIsClassified() throws Exception {
    Map<String, OperationKind> kinds = new HashMap<>();
    for (Method method : S3Client.class.getMethods()) {
      if (method.getParameterCount() > 0
          && S3Request.class.isAssignableFrom(method.getParameterTypes()[0])) {
        Object builder = method.getParameterTypes()[0].getMethod("builder").invoke(null);
        kinds.put(
            method.getName(), OperationKind.classifyRequest(((S3Request.Builder) builder).build()));
      }
    }

    // S3 Object Lambda sends this request, and it names no bucket.
    assertThat(kinds.keySet())
        .filteredOn(name -> kinds.get(name) == OperationKind.UNKNOWN)
        .containsExactly("writeGetObjectResponse");
    assertThat(kinds.keySet())
        .filteredOn(name -> name.contains("Object") && kinds.get(name) == OperationKind.SETTINGS)
        .containsExactlyInAnyOrder("getObjectLockConfiguration", "putObjectLockConfiguration");
    assertThat(kinds)
        .containsEntry("getObjectAttributes", OperationKind.OTHER_ON_KEY)
        .containsEntry("getBucketRequestPayment", OperationKind.SETTINGS);
  }
}
