# A resume that is slow to reach a controller overrides a pause made meanwhile

State: open

**Found by** an independent tester of versions and history (a model), with the first controller frozen.

**Cause.** A command is tied to the first settings that it reads. A pause that comes before that read is one that the command has seen. The resume has not returned by then, so the order is one that two operators could have meant,
but its author began first.

**Weighed, not built.** Dating the command needs a clock that the client and the controllers share. Refusing a resume whose read was slow refuses every resume while the first controller is frozen. A controller could say how long it has
known each change, which needs no shared clock.

**Test.** `KnownIssueOfCommands.AResumeThatIsSlowToReadTheSettingsUndoesNoPauseMadeMeanwhile`.
