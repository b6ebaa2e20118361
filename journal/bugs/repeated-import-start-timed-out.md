# The repeated start of an import with a larger size timed out

**Found by** a model tester, who sent `PUT /imports/T` for a smaller volume that was created with the same `import_token`.

**Cause.** A start by the volume's current import counts as a repetition. It waited for its size, which nothing had requested.

**Fix.** It is refused at once, and the error names both sizes. Growing the volume instead would change the effect of a log entry that release 0.3.0 can write.

**Test.** `refuse_larger_size_in_repeated_start_of_import`.
