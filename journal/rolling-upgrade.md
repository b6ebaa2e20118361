# Rolling upgrades

Each change of the node protocol needed all nodes restarted together, and had no way back. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who refuses a node? | The leader's hello offers only the cluster version | A check at the registration. Gateways do not register, and a server has written to its disk by then |
| How does a refused node keep its disk unchanged? | A server replays its WAL, but writes only once a leader has accepted it. A controller asks its peers before it opens its database | Waiting 250 ms for a leader, as at first: a server that had missed the upgrade then wrote. Waiting before the replay, which lengthens a cold start. A controller that waits for a majority's answers: the current members are in its database |
| Does it exit? | Yes, and its service manager retries | Waiting. `start-node` would hang, with the cause only in a log |
| Where are the nodes' versions? | In each controller's memory, from the hellos | In the log. A stored version says nothing about an offline node, which may have gone back since |
| How does a feature wait? | One check in the controller, `require_version` | Checks in servers. They learn of a feature only through its configs |
| How does CI mix versions? | A file narrows one binary's range, in real processes | Two builds take too long. The simulator has neither hellos nor Raft. So CI covers the procedure and the refusals, but not two encodings |

## Two real builds

The old build was commit 44ec98b5 with 5 as its newest version, and the new one had group snapshots. The first run passed, although the rollback was broken: no controller had written a Raft snapshot.
minicbor omits a `skip_if` field only if it is trailing. The groups had tag 30 below an encoded tag 40, so the state's bytes changed while no group existed, and the old
controller refused its directory. The field now has the highest tag, and the script forces a snapshot while versions are mixed. It fails without that fix.

## Results

The longest wait of any request in a step, at 1,000 requests per second on four volumes. These are `dev` builds on a machine that was busy compiling, so they are noisy.

| Step | One binary, one run | Two builds, two runs |
|---|---|---|
| None | 19 ms | 15, 55 ms |
| A controller restarts | 11 to 76 ms | 12 to 33 ms |
| A server's maintenance and restart | 16 to 88 ms | 14 to 155 ms |
| The gateway reloads | 38 to 108 ms | 49 to 129 ms |
| Finalization | 20 ms | 17, 17 ms |
| Failed requests | 0 of 38,680 | 0 of 83,442 |

So the target of 50 ms is not shown for servers and gateways. Neither step was profiled. A reload drains, executes the program, and repeats its TLS handshakes while the guests wait.

The joint restart from ca7fcc2 (`--joint-restart`) stalled guests for 1.71, 1.97 and 1.73 s. The 3, 19 and 3 requests in flight lost their connections, and no block was wrong.

## Not done: a reload with unanswered requests

Replaying the NBD requests in the new process is wrong. A large write may have finished one part, which an answered write has since overwritten. The gateway would have to save its
queue of parts with their order across connections, and the tags of their NBD requests.
