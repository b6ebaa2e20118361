# Adding and removing controllers

The members were the keys of a configuration table that could never change, and nothing called openraft's `change_membership`. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are the addresses? | In Raft's node type, which takes effect when the entry is appended | In `ClusterState`. A restarted member needs its peers before it can apply anything |
| Log or configuration? | A configured address wins | If the log won, a cluster whose addresses all change would have no quorum with which to record that |
| Who ends a change? | Any leader promotes a learner that has caught up | The request's handler. A killed leader or a closed connection would leave a learner |
| The replacement protocol | Kept, and a new member joins through it too | Replacing it by a removal and an addition. `start-node` on an empty directory would need a leader that demotes a voter by itself, and that member must stay out of Raft until the demotion commits. That is the barrier again, with two more entries |
| Removing the leader | It hands over, and the client retries | openraft lets it remove itself, but the survivors then wait for an election timeout |
| Finding added controllers | The leader pushes their addresses, API responses have them in a header, and each process stores them | Editing and restarting 2,400 servers |
| Which addresses are pushed? | Only those of added controllers | All. A founder's own address would bypass the proxy or NAT address that a node was configured with |

Cases that needed a rule:

- A restarted member waits for most of its peers before it starts Raft. If they were replaced while it was down, it would wait forever. Its peers now send it the membership until it has caught up.
  My first attempt sent it only to a silent member, but a waiting one answers.
- A configured host name and a learned IP can reach one controller, and a second connection replaces the first. A dialer takes a lock by the certificate's name and serial.
- One credentials file can serve two clusters. The stored addresses therefore apply only with the configured list under which they were learned.
- Raft's membership has no revision, so witnesses could not tell the removed controllers' old directories from current ones. Each change first commits an event.

The test of interruptions kills nothing by timing. It cuts copies of all logs after each entry of a finalization, an addition and a removal, and starts them without the leader.
Its count of entries showed a wrong guess: I had written code to end a joint membership, but openraft 0.10.2 changes one voter without one.
