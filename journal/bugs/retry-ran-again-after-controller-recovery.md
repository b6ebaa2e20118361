# A retry ran again after a controller recovery

**Found by** model testers. It was a known issue without a test.

**How it showed.** A rollback with an `idempotency_token` succeeded, and the guest wrote. The controllers were then recovered from an older directory. The retry of the rollback discarded that write.

**Cause.** Only the controllers' directories have the tokens, and recovered controllers took every unknown one for new.

**Fix.** They cannot know the token, so the request must show that it is new. A recovery without a current directory marks the state, and a later recovery inherits the mark. The leader then refuses every token
unless the header `tervol-generation` has the recovery's generation, which each of its responses states. `ApiClient` sends the last value that it has seen. It adopts a new one within a call only if no attempt can have had an effect.

A model tester read that an error of the wait for the witnesses lacked the header, although its request had had an effect. The header is now added after that wait.

| Rejected | Reason |
|---|---|
| Storing the tokens on the servers | A new server format, and grants, tenants and purged volumes have no replicas |
| Refusing only until `recovery finish`, or for some time | A later retry would still run |
| Taking `tervol-recent-token` for the proof | It bounds the number of requests, and a recovery needs none |
| Reading the generation before each first request | One more round trip in every cluster, for a state that most never reach |

**Cost.** After such a recovery, a program that sends tokens without the header is refused until it is changed. That includes the command line and the CSI driver of 0.3.0. The first request of a
new `ApiClient` then takes two attempts, and is refused if the response to the first one is lost.

**Limit.** Empty controllers that no server has reached yet are a new cluster, and execute a retry like any request.

**Tests.** `execute_no_retry_again_after_recovery_from_outdated_directory`, `require_generation_only_after_recovery_that_has_lost_tokens`, `adopt_generation_only_if_no_attempt_can_have_had_an_effect`.
