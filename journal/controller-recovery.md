# Controller recovery

## Problem

With two controller directories lost, no volume could be attached, and the only salvage was `replica export`. Reading the code showed
a worse case. A server deletes each replica that its assignments omit, if the ID is at most the controllers' revision. Controllers
restored from an old copy pass every ID after enough registrations, and would then delete all volumes created since.

## Where the truth comes from

| Option | Verdict |
|---|---|
| Force the survivor to be a Raft group of one | Its members and attachments may be stale by any amount. An election among a stale in-sync set loses writes |
| Servers store each config on disk | Released directories have none, a stored config can be stale too, and every change would cost a flush on three servers |
| Derive members from the replicas' logs | Chosen. It needs no format change, and both recoveries are one mechanism: the survivor only adds names and settings |

The first plan made the three best replicas members and held a normal election. That is wrong if one holder of a saved write is absent:
when the other then dies, the remaining two form a quorum without it. So only replicas with exactly the highest log become members.
The others catch up as learners, which costs a short rebuild with a proof for volumes that were being written.

Positions mean nothing while guests write, so servers seal before they report. That pauses guests, which is why the command first waits
until all servers are connected. Neither the servers nor a stale survivor know how many servers exist, so the operator states it.

## No reuse

A margin above the highest reported ID proves nothing, since the lost controllers may have told only an absent node. Each recovery
instead takes new upper bits for revisions and epochs. The seal is an epoch with those bits, so it is durable in the existing header and
fences old controllers after a restart too. A seal must not look like a finished recovery, or a repeated request would raise the
generation forever; hence odd generations for seals and even ones for running. The lower bits continue, because they tell a replica that a
forced recovery dropped from one that is merely behind.

## Stale controllers

[A lock with witnesses](controller-authority.md) has since replaced this design.

Comparing revisions is not enough, as a stale revision grows. The state records the last replica ID that it placed on each server, which
cannot grow while that server is refused. Halting on the first such server would let one faulty server stop the control plane, so the
leader halts only when they are the majority.

## A defect that the simulator found

Assignments were first withheld by a filter on the leader's output. Seed 24 applied a registration and the last inventory in one batch.
The empty assignments that the registration had queued passed the filter under the newer state, and three servers deleted every
replica. The check now runs where the message is built.

## Figures

The scenario with three disasters in a row passes 600 seeds (`TERVOL_SCENARIO_SEEDS=600`). Reconstructing 40,000 volumes from 2,400
inventories is one command of 0.93 s, in the dev profile on a loaded machine (`measure_reconstruction_at_fleet_size`). The guests' pause at
that size is not measured.

## Fences

A forced detach leaves no log record, so after a restart of the servers nobody knows of it. Every gateway is therefore fenced until the
operator admits it, except a holder that running servers vouch for. Fencing that one too would be simpler, and would fail every guest.

## Deleted volumes

A recovered deletion first started a new retention period. But `volume restore` is acknowledged by the controllers alone, so a restored
volume could come back as deleted and be purged a day later. Waiting for two replicas to store the name would make a restoration fail
while servers are down. Instead, only the operator purges such a volume. It also keeps its retention ID: new IDs were given newest volume
first, which made `volume restore` choose the oldest deletion of a name.
