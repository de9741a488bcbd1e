# KB292: a documented class of 1.0.0 had moved without an upgrade step

**Found by** an independent test of programs that were compiled against earlier releases.

**Symptom.** A program that used `ServiceDirectories.fromConfig`, as the manual of 1.0.0 says, did not link with today's jars.

**Cause.** Its artifact and package were renamed, and so were those of `ConfigFiles`. The changelog did not say so, and `docs/guides/client.md` kept the old artifact.

**Fix.** The changelog has the upgrade step, and the manual names both classes and their artifacts. No class is kept under its old name.

**Test.** `DocumentedProceduresTest.clientManualNamesExistingArtifactsAndClasses` fails with the old manual.

**Cost.** Such a program must change its imports and be compiled again.
