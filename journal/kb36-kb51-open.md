# KB36 and KB51: why they are open

Neither gives a wrong answer or loses data. No fix was built.

**KB36: a process's waits fail until it restarts.** A process's token names the work of all its scopes, and programs may rely on that. If one has seen a lost write, no wait may confirm
that token. If one has imported an incomplete token, the process has no proofs of those writes. Its exporter may have exited after a rollback lost one of them, and the importer
cannot tell that execution from one without the loss. So any recovery would confirm a lost write. A larger token only moves the limit.

**KB51: a forged epoch is accepted before the key is enforced.** A service without the key cannot tell a forged epoch from that of a source whose agent is already running, and refusing
the latter would make production wait for the backup. Once one service has adopted the epoch, honest tokens carry it. A service could ask the other stand-ins before a jump of
over 10,000 epochs, which helps only while all of them answer. `promote` could also write a key into its directories.
