# A worker whose command has a slash never got its calls

State: fixed

**Found by** an independent tester of the clients (a model). A Node worker had the title `node /srv/mailer.js`, as PM2 sets it. `discover` drafted its command and `apply` took it, but `blast-radius` of its database never listed it.

**Cause.** The detector took every command with a slash for a path, and compared only its last part. `discover` had its own comparison, of the whole, so it took the worker as listed. For the same reason it drafted again a worker that was listed by its path, or by a unit without `.service`.

**Fix.** Both use `IsProgram`. A command matches as `ps` shows it. It also names a file if it has a slash before any space.

**A space at the end**, a lead of the same tester. The kernel cuts `node worker.js --all` to 15 bytes, the last a space. A catalog drops that space, so the drafted command matched nothing. Spaces around a process's command are now ignored too.

**Tests.** `Program.*`, and the tester's script.

**Cost.** A relative path with a space in its first folder, such as `my app/worker`, no longer names `worker`.
