# A serial log without its final newline lost two records

**Found by** a model tester. `credentials issue --replace` then refused both names.

**Cause.** The next record was appended to the unterminated line, which no longer parsed. A line with a trailing space was skipped too.

**Fix.** An append first ends such a line, and the reader ignores surrounding whitespace.

**Cost.** None.

**Test.** `keep_both_records_after_line_without_newline`.
