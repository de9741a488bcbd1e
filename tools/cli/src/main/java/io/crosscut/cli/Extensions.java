package io.crosscut.cli;

import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/**
 * Loads the {@link CliExtension} on first use. Its jars have their own class loader, because the
 * JVM preloads every class that the start-up cache has of the class path.
 */
final class Extensions {
  /** The launcher sets it to the directory of the extension's jars. */
  private static final String DIRECTORY_PROPERTY = "crosscut.extension";

  private static final Optional<CliExtension> EXTENSION =
      ServiceLoader.load(CliExtension.class, createClassLoader()).findFirst();

  private Extensions() {}

  static List<Class<?>> listCommands() {
    return EXTENSION.map(CliExtension::listCommands).orElse(List.of());
  }

  static CliExtension requireExtension(String option) {
    return EXTENSION.orElseThrow(
        () ->
            new UsageException(option + " needs the jars in lib/bench; unpack the whole archive"));
  }

  private static ClassLoader createClassLoader() {
    ClassLoader parent = Extensions.class.getClassLoader();
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    if (directory == null || !Files.isDirectory(Path.of(directory))) {
      return parent;
    }
    try (Stream<Path> files = Files.list(Path.of(directory))) {
      List<URL> jars = new ArrayList<>();
      for (Path file : files.sorted().toList()) {
        jars.add(file.toUri().toURL());
      }
      return new URLClassLoader(jars.toArray(URL[]::new), parent);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
