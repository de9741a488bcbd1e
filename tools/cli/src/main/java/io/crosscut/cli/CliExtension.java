package io.crosscut.cli;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The service by which the test rig adds its commands and its instrumentation of nodes. A process
 * loads it only for a command that is not built in, or for one of the two hidden options.
 */
public interface CliExtension {
  /** The option of a node command that names the directory of the emulated faults. */
  String EMULATION_OPTION = "--emulation-dir";

  /** The option of {@code crosscut standin} that names the directory of its access times. */
  String ACCESS_TIMES_OPTION = "--access-times-dir";

  /** Returns the classes of the commands, in the order of the help. */
  List<Class<?>> listCommands();

  HostDecorator emulateHost(Path directory, ClusterConfig config, String nodeName)
      throws IOException;

  ControlBlockDirectory timeAccesses(ControlBlockDirectory blocks, Path outputDirectory)
      throws IOException;
}
