# Queued trims exceeded the gateway's memory limit

**Found by** a model tester.

**Symptom.** 256 connections each queued 1,024 trims of 4 GiB on a volume with an IOPS limit. The gateway used about 500 MiB at a limit of 256 MiB.

**Cause.** A trim reserved no memory, although it is queued as up to six parts.

**Fix.** It reserves 2 KiB. **Cost.** A volume has at most about 33,000 unanswered trims.

**Test.** `reserve_memory_for_mutations_without_payload`.
