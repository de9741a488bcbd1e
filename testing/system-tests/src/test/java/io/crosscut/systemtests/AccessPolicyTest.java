package io.crosscut.systemtests;

import static io.crosscut.platform.AccessRole.ADMIN;
import static io.crosscut.platform.AccessRole.HOST;
import static io.crosscut.platform.AccessRole.MONITOR;
import static io.crosscut.platform.AccessRole.RESTORE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.Message;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.DeclareRead;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.DecisionProtocol.ActivateHost;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.session.AccessPolicy;
import io.crosscut.systemtests.fuzz.RecordGenerator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The role that each type of message, query and operation needs. */
class AccessPolicyTest {
  private static final long RANDOM_LEASE_ID = 0x1234_5678_9abc_def0L;

  private final RecordGenerator generator = new RecordGenerator(new SplittableRandom(1));

  /** A generated lease has an epoch as its id, and a generated name is not the operator's. */
  @Test
  void everyOtherTypeNeedsAnAdministrator() {
    List<Message> messages =
        Stream.<Stream<? extends Message>>of(
                createVariants(ProtocolMessage.class)
                    .filter(
                        message ->
                            !(message instanceof Request || message instanceof DecisionRequest)),
                createVariants(Query.class)
                    .filter(query -> !(query instanceof CheckProofs))
                    .map(query -> new Request(1, query)),
                createVariants(Operation.class).map(operation -> new DecisionRequest(1, operation)))
            .<Message>flatMap(stream -> stream)
            .toList();

    Map<AccessRole, List<String>> namesByRole =
        messages.stream()
            .collect(
                Collectors.groupingBy(
                    message -> AccessPolicy.getRequiredRole("alice", message),
                    Collectors.mapping(AccessPolicy::getRequestName, Collectors.toList())));

    assertThat(namesByRole.get(MONITOR))
        .containsExactlyInAnyOrder(
            "Ping",
            "Padding",
            "ReadReport",
            "ReadLocalReport",
            "ReadTopology",
            "ReadAuditLog",
            "ReadStart",
            "ReadDeltas",
            "ReadLastDelta",
            "ReadTails");
    assertThat(namesByRole.get(RESTORE))
        .containsExactlyInAnyOrder("ReadFrames", "Verify", "ReadCatalog", "ElectWithout");
    assertThat(namesByRole.get(HOST)).containsExactly("CheckPromotion");
    assertThat(namesByRole.get(ADMIN))
        .contains("PlaceHold", "Fence", "AcceptAbsence", "RepairRequest", "ShareAuditEntries");
  }

  @Test
  void onlyAnAdministratorChangesTheLeasesOfTheCatalog() {
    assertThat(getRole(new PutLease(RANDOM_LEASE_ID, 5, null, "restore"))).isEqualTo(RESTORE);
    assertThat(getRole(new ReleaseLease(-RANDOM_LEASE_ID))).isEqualTo(RESTORE);
    assertThat(getRole(new PutLease(RANDOM_LEASE_ID, 5, null, PutLease.PROMOTION_PURPOSE)))
        .isEqualTo(HOST);
    for (long id : List.of(5L, -5L, Long.MAX_VALUE)) {
      assertThat(getRole(new PutLease(id, 5, null, "restore"))).isEqualTo(ADMIN);
      assertThat(getRole(new ReleaseLease(id))).isEqualTo(ADMIN);
    }
  }

  @Test
  void aHostActivatesOnlyItself() {
    assertThat(getRole(new ActivateHost(2, "alice"))).isEqualTo(HOST);
    assertThat(getRole(new ActivateHost(2, "other"))).isEqualTo(ADMIN);
  }

  @Test
  void aMonitorChecksTheProofsOfAWaitButNoDependencies() {
    SequenceId sequence = generator.createValue(SequenceId.class);
    assertThat(getRole(new CheckProofs(sequence, 1, List.of(), List.of(), false)))
        .isEqualTo(MONITOR);
    assertThat(getRole(new CheckProofs(sequence, 1, List.of(), List.of(), true))).isEqualTo(ADMIN);
  }

  @Test
  void aRestoreKeyCannotDeclareAnotherAction() {
    for (String action : List.of("restore", "drill", "follow")) {
      assertThat(getRole(new DeclareRead(action, ""))).isEqualTo(RESTORE);
    }
    assertThat(getRole(new DeclareRead("rebuild", ""))).isEqualTo(ADMIN);
    assertThat(getRole(new DeclareRead("promote", ""))).isEqualTo(ADMIN);
  }

  private static AccessRole getRole(Operation operation) {
    return AccessPolicy.getRequiredRole("alice", new DecisionRequest(1, operation));
  }

  private static AccessRole getRole(Query query) {
    return AccessPolicy.getRequiredRole("alice", new Request(1, query));
  }

  private <T> Stream<T> createVariants(Class<T> type) {
    return streamRecordTypes(type).distinct().map(generator::createValue).map(type::cast);
  }

  private static Stream<Class<?>> streamRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(AccessPolicyTest::streamRecordTypes)
        : Stream.of(type);
  }
}
