# `replica export` of a diverged replica wrote another replica's content

**Found by** a model tester, in unreleased code. After a controller recovery, a server held a diverged replica and a rebuilt one of the same volume.
The export exited with 0 and wrote the rebuilt one, and the documented next step deleted the diverged one.

**Cause.** The export chose the highest position, as if one log contained the other.

**Fix.** It refuses to choose between complete replicas of one volume, and `--replica-id` selects one. It has no other cost.

**Test.** `export_one_of_two_replicas_only_by_its_id` in the store's tests.
