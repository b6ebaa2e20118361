# An interrupted transfer left a volume behind, or could not be repeated

**Found by** two model testers, on release 0.1.0.

| Symptom | Cause | Fix |
|---|---|---|
| A signal during the creation left an empty volume, and one between two steps was lost | Handlers existed only during blocking jobs | They are installed before the first change, and a signal stays pending. It takes effect once the current API request has returned |
| A timeout of the creation left an empty volume | That step had no cleanup | The import is aborted by its token |
| A closed stderr aborted the transfer | `eprintln!` panics | Errors of progress lines are ignored |
| SIGHUP ended a transfer under `nohup` | The handler replaced the ignored disposition | An ignored SIGHUP stays ignored |
| A killed import of a full stream could not be repeated | The volume existed | `--roll-back` replaces a volume that is incomplete, detached and without snapshots |
| A socket as the standard input was refused | `/dev/stdin` was opened again | Descriptor 0 is duplicated |

**Cost.** A signal takes effect up to one API request later.

**Tests.** `transfers::pipe_stream_from_nohup_into_socket` and `repeat_killed_import_of_full_stream` in the deployment tests.
