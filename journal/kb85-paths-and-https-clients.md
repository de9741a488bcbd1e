# KB85: some output paths and HTTPS clients failed

**Found by** an independent test of the operator's tools.

**Symptom.** `stranded` refused an empty ext4 mount. A dangling link as `--output` printed an exception's name, and `link/../beside` gave a wrong next command. General HTTPS clients rejected the wait endpoint.

**Cause.** `lost+found` counted as content; paths were normalized without following links; certificates named no host.

**Fix.** `OutputPathConverter` resolves `..` as the kernel does, and refuses a dangling link. A standby's certificate names its wait host, and certificates have key identifiers.

**Test.** Three cases of `ReconciliationTest`, one of which was an expected failure, and `CertificateCommandsTest.standbyCertificateNamesTheHostOfItsWaitAddress`.

**Cost.** An existing certificate needs a rotation for those clients.
