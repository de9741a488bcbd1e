package io.crosscut.bench.command;

import io.crosscut.bench.demo.Demo;
import io.crosscut.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosscut demo}. */
@Command(
    name = "demo",
    description =
        "Runs payments on a local cluster, destroys the primary region and one standby, restores,"
            + " checks the result and cleans up. Takes about a minute.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut demo")
final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Runs in this new directory and keeps the logs there. Default: a temporary one.")
  @Nullable Path directory;

  @Mixin ServicesOption services;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return new Demo(command.commandLine().getOut()).runDemo(directory, services.type)
        ? Main.EXIT_SUCCESS
        : Main.EXIT_FAILURE;
  }
}
