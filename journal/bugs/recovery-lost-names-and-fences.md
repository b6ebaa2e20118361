# A controller recovery misassigned names, and lost fences, grants and import marks

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A purged volume returned, and took the name of a restored one | The greater volume ID won, and the kept directory's purges were ignored | The last holder of a name keeps it, even if it reports late. A volume whose removal the directory has recorded stays `unconfirmed` |
| A fenced gateway wrote to the next volume of that name before `recovery admit` | Only volumes with an attachment in their log were fenced | All are, and so are later volumes with a recovered name, or with one that has a fence in the directory |
| A half-imported volume became `healthy` | Only the controllers had the mark | Replicas store it in their header |
| A volume whose servers reported late lost its grants | They were removed so that no other volume would inherit them | They are removed when another volume takes the name |
| `--from-directory` refused a read-only backup | redb writes to a file that it opens | It opens a temporary copy |

Inferring a purge from the absence of a lower ID was rejected, because the directory may be a restored one that has advanced since. The new rules
apply only after a state's first timeline, so older log entries keep their effect.

**Cost.** A gateway needs `recovery admit` for unused volumes too. An import's mark is dropped if a log has a later attachment than any stored config.

**Tests.** `controller_recovery::names` in the controller's core tests, and `read_surviving_state_without_writing_to_the_directory`.
