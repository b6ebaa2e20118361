# Drains that never ended

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| Two drains and a maintenance on one volume's servers waited for each other | Moves wait for the end of a maintenance, and a draining server could not take the primary | It takes the primary from a server in maintenance if no other member can |
| With one link cut, a drain chose the same target 15 times in 90 s | Only a failed proof made the controller avoid a server | The targets of failed moves are excluded until no other server qualifies |

Avoiding only the last failed target was rejected, because two unreachable targets would alternate.

**Cost.** None measured. A new controller leader forgets the failed targets. **Tests.** `drains` in the controller's core tests.
