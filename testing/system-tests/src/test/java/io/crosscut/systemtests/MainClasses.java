package io.crosscut.systemtests;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;

/** The project's classes without its tests, as ArchUnit reads them. */
public final class MainClasses {
  public static final JavaClasses ALL =
      new ClassFileImporter()
          // ArchUnit's own option misses the output directory of the checks profile.
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("io.crosscut");

  private MainClasses() {}
}
