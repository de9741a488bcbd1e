package io.crosscut.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.io.File;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES = MainClasses.ALL;

  /** For each top-level package, the others that it may use. */
  private static final Map<String, List<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("client", List.of()),
          Map.entry("standinclient", List.of("client")),
          Map.entry("platform", List.of()),
          Map.entry("servers", List.of("platform")),
          Map.entry("externalclient", List.of()),
          Map.entry("connector", List.of("platform", "externalclient")),
          Map.entry("protocol", List.of("platform", "connector", "externalclient")),
          Map.entry("simulation", List.of("platform", "connector", "protocol")),
          Map.entry("consensus", List.of("platform", "connector", "protocol")),
          Map.entry(
              "coordinator",
              List.of("platform", "connector", "protocol", "consensus", "externalclient")),
          Map.entry("agent", List.of("platform", "connector", "protocol", "externalclient")),
          Map.entry(
              "admin", List.of("platform", "connector", "protocol", "client", "externalclient")),
          Map.entry(
              "standby",
              List.of("platform", "connector", "protocol", "consensus", "admin", "client")),
          Map.entry("archive", List.of("platform", "connector", "protocol", "admin")),
          Map.entry("monitor", List.of("platform", "connector", "protocol", "admin")),
          Map.entry(
              "standin", List.of("platform", "connector", "protocol", "client", "standinclient")),
          Map.entry("restore", List.of("platform", "connector", "protocol", "admin")),
          Map.entry("audit", List.of("platform", "connector", "protocol", "admin", "restore")),
          Map.entry(
              "bench",
              List.of(
                  "platform",
                  "connector",
                  "protocol",
                  "admin",
                  "agent",
                  "archive",
                  "cli",
                  "servers",
                  "client",
                  "standinclient",
                  "standin")),
          Map.entry(
              "cli",
              List.of(
                  "platform",
                  "connector",
                  "protocol",
                  "coordinator",
                  "agent",
                  "standby",
                  "archive",
                  "monitor",
                  "archive",
                  "admin",
                  "restore",
                  "audit",
                  "client",
                  "standinclient",
                  "standin")),
          Map.entry("historycheck", List.of("client", "standinclient")));

  @Test
  void modulesDependOnlyDownwards() {
    LayeredArchitecture architecture =
        layeredArchitecture().consideringOnlyDependenciesInAnyPackage("io.crosscut..");
    for (String module : ALLOWED_DEPENDENCIES.keySet()) {
      architecture = architecture.layer(module).definedBy("io.crosscut." + module + "..");
    }
    for (Map.Entry<String, List<String>> module : ALLOWED_DEPENDENCIES.entrySet()) {
      architecture =
          module.getValue().isEmpty()
              ? architecture.whereLayer(module.getKey()).mayNotAccessAnyLayer()
              : architecture
                  .whereLayer(module.getKey())
                  .mayOnlyAccessLayers(module.getValue().toArray(String[]::new));
    }
    architecture.check(CLASSES);
  }

  /** A declared dependency would put the rig on a node's class path even if no class used it. */
  @Test
  void productModulesDependOnTheRigOnlyInTests() throws Exception {
    for (String group : List.of("server", "tools", "connectors")) {
      for (File module :
          requireNonNull(
              new File("../..", group).listFiles(file -> new File(file, "pom.xml").exists()))) {
        assertThat(
                XPathFactory.newInstance()
                    .newXPath()
                    .evaluate(
                        "//dependency[not(scope='test')]/artifactId[.='crosscut-bench' or"
                            + " .='crosscut-simulation' or .='crosscut-history-check' or"
                            + " .='crosscut-system-tests']",
                        DocumentBuilderFactory.newInstance()
                            .newDocumentBuilder()
                            .parse(new File(module, "pom.xml"))))
            .as("the dependency of %s on testing/", module)
            .isEmpty();
      }
    }
  }

  @Test
  void commandsOfTheBackupReachSourcesOnlyThroughTheConnectorApi() {
    noClasses()
        .that()
        .haveNameMatching(
            "io\\.crosscut\\.cli\\.(Agent|Config|Cuts|Drill|Dump|Follow|Promote|Restore|Stranded|Topology).*")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.crosscut.standin..", "io.crosscut.standinclient..")
        .check(CLASSES);
  }

  @Test
  void clientLibrariesNeedOnlyTheJdk() {
    classes()
        .that()
        .resideInAnyPackage(
            "io.crosscut.client..", "io.crosscut.externalclient..", "io.crosscut.standinclient..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "java..",
            "javax.net..",
            "org.jspecify..",
            "io.crosscut.externalclient..",
            "io.crosscut.client..",
            "io.crosscut.standinclient..")
        .check(CLASSES);
  }

  @Test
  void connectorApiNeedsNeitherNettyNorTls() {
    noClasses()
        .that()
        .resideInAnyPackage("io.crosscut.connector..", "io.crosscut.platform..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "javax.net.ssl..", "org.bouncycastle..")
        .check(CLASSES);
  }

  @Test
  void onlyTheMonitorUsesTheMetricsLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.crosscut.monitor..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.micrometer..")
        .check(CLASSES);
  }

  @Test
  void checkerSharesNoLogicWithTheBackupPath() {
    noClasses()
        .that()
        .resideInAPackage("io.crosscut.bench.workload..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.crosscut.connector..",
            "io.crosscut.protocol.marker..",
            "io.crosscut.admin..",
            "io.crosscut.agent..",
            "io.crosscut.protocol.frame..",
            "io.crosscut.platform.storage..",
            "io.crosscut.protocol.message..")
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesOnlyThePlatformThatItIsGiven() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.crosscut.coordinator..", "io.crosscut.agent..", "io.crosscut.standby..")
        .and()
        .resideOutsideOfPackage("io.crosscut.standby.wait..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.crosscut.platform.system..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(SystemEventLoop|Netty\\w+)")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }
}
