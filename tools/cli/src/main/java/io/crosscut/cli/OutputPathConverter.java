package io.crosscut.cli;

import io.crosscut.platform.OutputPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.StreamSupport;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Reads {@code --output}. It resolves {@code ..} as the kernel does, because {@link Path#normalize}
 * gives another directory after a symbolic link.
 */
final class OutputPathConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) throws IOException {
    Path path = new PathConverter().convert(text);
    for (Path prefix = path; prefix != null; prefix = prefix.getParent()) {
      if (Files.isSymbolicLink(prefix) && !Files.exists(prefix)) {
        throw new TypeConversionException(
            prefix + " is a symbolic link to an absent target; create the target, or name it");
      }
    }
    if (StreamSupport.stream(path.spliterator(), false).noneMatch(Path.of("..")::equals)) {
      return path;
    }
    Path existingPath = OutputPaths.findExistingPath(path);
    Path resolved = existingPath.toRealPath();
    Path absolutePath = path.toAbsolutePath();
    for (int index = existingPath.getNameCount(); index < absolutePath.getNameCount(); index++) {
      resolved = resolved.resolve(absolutePath.getName(index));
    }
    return resolved.normalize();
  }
}
