# Commands garbled arguments, and ignored a failed output

**Found by** independent testers (models), who saw each once.

**How it showed.** `load --graph $'urn:bad\xe9'` exited 0 and stored U+FFFD in the graph's name. So did valid UTF-8 under `LC_ALL=de_DE`, which was not installed.
Under `LC_ALL=C` it was right, because the launcher selects `C.UTF-8`. With `> /dev/full`, `status`, `check` and `--version` exited 0; `query`, `export` and `changes` failed as they should.

**Cause.** The JVM replaces undecodable bytes before `main`, and only the text of `query` and `update` was checked. `System.out` hides write errors.

**Fix.** `Main` checks both for every command. It refuses an argument with U+FFFD unless the bytes of the command line are valid, so a graph that already has such a name can still be named.
A command that has changed something, such as `load`, warns of the lost output and keeps status 0: after status 1, a script would apply the change again.

**Cost.** Without `/proc`, an intended U+FFFD is refused too. Environment variables are not checked.

**Test.** `refusesUndecodableArgumentsAndKeepsValidOnes` and `failsIfAResultCannotBeWrittenButNotAfterACommit` of `CommandLineTest` failed without the fix.
