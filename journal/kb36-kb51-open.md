# KB36 and KB51: why they are open

**Found** in the project's own records. Neither gives a wrong answer or loses data. KB51 is fixed for restored stand-ins.

**KB36: a process's waits fail until it restarts.** A process's token names the work of all its scopes, and programs may rely on that. If one has seen a lost write, no wait may confirm
that token. If one has imported an incomplete token, the process has no proofs of those writes. Its exporter may have exited after a rollback lost one of them, and the importer
cannot tell that execution from one without the loss. So any recovery would confirm a lost write. A larger token only moves the limit.

**KB51: a forged epoch is accepted before the key is enforced.** A service without the key cannot tell a forged epoch from that of a source whose agent is already running, and refusing
the latter would make production wait for the backup. Once one service has adopted the epoch, honest tokens carry it. A service could ask the other stand-ins before a jump of
over 10,000 epochs, which helps only while all of them answer.

The longest such time followed a promotion. `promote` and `restore` now write one enforced key into all directories, and the first leader takes it from the agents, as after a loss of its log.
`RestoredDirectoryTest.restoredServicesShareAKeyAndRefuseAForgedEpoch` fails without that. It costs two small files for each source. With another connector's source they write none,
because its honest tokens would be refused. The simulator's promotions write none either.
