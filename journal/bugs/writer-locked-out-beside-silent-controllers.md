# A token's guest could not reconnect while the controllers were silent

**Found by** a model tester, with paused controllers or a partition, and one TCP reset.

**Cause.** The gateway kept a token's attachment only after a failed connection to the controller. Otherwise it began a detach, which cannot be withdrawn.

**Fix.** After the last connection has ended, it requests the config, and detaches only once that has arrived.

**Open.** A new forked worker of a connected writer still needs the controllers, because its parent may exit.
The gateway's own file of writers could stand in for the record, but a failed save refuses no writer, and the worker would lose its disk to the next process after a restart. So that was not built.
Requiring that save for an unrecorded worker is not enough. If the file is lost with the socket's directory, and the parent exits, the gateway releases the volume, and the worker's resent writes overwrite its successor.
Today the controllers' record prevents that, so the change would trade a refusal for lost data.

**Failed attempt.** A model fixer admitted the worker as soon as its parent was recorded, which passed the test. In a scenario on the gateway's core, the gateway then restarted without its file and the parent exited.
Another process became the writer, and after it the worker could write again. It was reverted.

**Cost.** One round trip before such a detach. **Tests.** `readmit_token_while_controllers_are_silent`, and `admit_worker_of_connected_writer_while_controllers_are_down` as an expected failure.
