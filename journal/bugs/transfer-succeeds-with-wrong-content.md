# A backup or restore exited with 0 and was wrong

**Found by** a model tester, on release 0.1.0.

| Symptom | Cause | Fix | Test in `deployment/transfers.rs` |
|---|---|---|---|
| An import through another cluster's gateway overwrote that cluster's volume, and left a snapshot of zeros | NBD connections selected their export by name alone | Each connection of a transfer states the IDs of the cluster and the volume (`gateway/pinned_name.rs`) | `refuse_gateway_of_another_cluster` |
| `volume export db@nightly` mixed the allocation of one snapshot with the data of its successor | The same | It also states the snapshot's ID | `fail_export_of_replaced_snapshot` |
| A stream that was exported under `nohup` could not be imported | `nohup` joined stderr to stdout, and progress lines entered the stream | No progress is written to the stream's file | `pipe_stream_from_nohup_into_socket` |
| `volume import` of a character device with `--size` copied nothing | Its size reads as 0 | Only a file or block device that is not empty is accepted | `keep_writes_when_import_is_refused` |

**Cost.** One more API request per transfer. A foreign gateway still attaches its own volume for a moment, but gets no request.
