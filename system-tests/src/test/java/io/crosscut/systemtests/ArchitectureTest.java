package io.crosscut.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          // ArchUnit's own option misses the output directory of the checks profile.
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("io.crosscut");

  /** For each top-level package, the others that it may use. */
  private static final Map<String, List<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("client", List.of()),
          Map.entry("standinclient", List.of("client")),
          Map.entry("core", List.of()),
          Map.entry("simulation", List.of("core")),
          Map.entry("consensus", List.of("core")),
          Map.entry("coordinator", List.of("core", "consensus")),
          Map.entry("agent", List.of("core")),
          Map.entry("standby", List.of("core", "consensus")),
          Map.entry("catalog", List.of("core")),
          Map.entry("restore", List.of("core", "catalog")),
          Map.entry("monitor", List.of("core", "catalog")),
          Map.entry("standins", List.of("core", "client", "standinclient")),
          Map.entry("supervisor", List.of("core", "catalog")),
          Map.entry(
              "recovery",
              List.of("core", "catalog", "restore", "standinclient", "standins", "supervisor")),
          Map.entry(
              "audit",
              List.of(
                  "core",
                  "catalog",
                  "restore",
                  "client",
                  "standinclient",
                  "standins",
                  "supervisor",
                  "recovery")),
          Map.entry(
              "testkit",
              List.of(
                  "core",
                  "catalog",
                  "agent",
                  "standinclient",
                  "standins",
                  "supervisor",
                  "link",
                  "workload")),
          Map.entry("link", List.of("core")),
          Map.entry("workload", List.of("core", "client", "standinclient")));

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

  @Test
  void clientLibrariesNeedOnlyTheJdk() {
    classes()
        .that()
        .resideInAnyPackage("io.crosscut.client..", "io.crosscut.standinclient..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "java..",
            "javax.net..",
            "org.jspecify..",
            "io.crosscut.client..",
            "io.crosscut.standinclient..")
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
        .resideInAPackage("io.crosscut.workload..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.crosscut.core.source..",
            "io.crosscut.core.frame..",
            "io.crosscut.core.storage..",
            "io.crosscut.core.protocol..",
            "io.crosscut.core.restore..")
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesOnlyThePlatformThatItIsGiven() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.crosscut.coordinator..", "io.crosscut.agent..", "io.crosscut.standby..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.crosscut.core.system..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }
}
