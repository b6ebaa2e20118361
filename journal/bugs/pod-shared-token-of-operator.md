# A pod got a volume that an operator had mapped on its node

A model tester scheduled a pod beside an open `volume map` device. Both wrote. Conversely, `volume map` printed a pod's device.

**Cause.** `keeps_token` returns any required token of the gateway, and nothing recorded who had asked for it.

**First fix.** From cluster version 7, the controllers record which tokens were issued without `keeps_token`. The driver's unpublish leaves such a token. Marking only the driver's own tokens was rejected: an upgrade would then make
the token of a running pod foreign. A token from before the finalization or a controller recovery was still shared.

**Second fix.** The two calls need opposite defaults. A publish must refuse a token of unknown origin, and an unpublish must end it. So the driver's own tokens are marked too, by 24 bits of the update token that the leader chooses for `keeps_token`.
That field is part of the config at cluster version 6, and outlasts a recovery. A publish returns only a marked token, and `volume map` returns no device that has one. The token that a recovery substitutes for a lost one has its own mark, and a publish replaces it.

Refusing an unknown token only while it has a connection was rejected, because it misses an idle guest. Marking an operator's tokens in the same way was rejected, because a retry across leaders of both releases would attach twice.

**Cost.** A repeated publish is refused for a token of 0.3.0. The attacher repeats one only if it has not recorded the result, so no pod has that token, and deleting the waiting pod ends it.

**Third fix.** The record of the first fix was lost in a controller recovery. From cluster version 7, the mark is part of the token in the config, which a recovery restores
(`keep_restored_token_only_if_its_holder_confirms_it_before_the_release`).

**Fourth fix.** An unpublish still ended an operator's token from before the finalization, because it might be that of a pod of 0.3.0. The earlier fixes assumed that this release stores the same for both. Its record is the same, but
its event is not, and that event has the token's revision. The leader now reads it, at any cluster version. The finalization copies the result into the volume's record, because events expire.
A second model tester found that a controller recovery dropped that copy. It now keeps it if the directory has the restored token (`keep_origin_of_token_from_before_finalization_only_if_the_directory_has_that_token`).
If a pod of 0.3.0 shares an operator's token, its unpublish now leaves that token, and the volume moves only after a `volume detach`.

**Fifth fix.** The origin stayed unknown if over 10,000 administrative events separated the token from the finalization, or after a controller recovery without a directory, and an unpublish then ended the token.
It now leaves such a token, so the volume of a long-running pod of 0.3.0 moves only after one `volume detach`. From cluster version 8, `IssuedToken::issuer` replaces the tag and the event, and the finalization
sets it for the pods of 0.3.0 whose events remain.
Taking a refused publish for the proof that no pod has the token was considered. But the token may be the driver's own, from a publish whose response was lost, and it would then reserve the volume for good.

**Tests.** `neither_share_nor_end_token_of_operator`, `publish_no_token_of_operator_from_before_finalization_or_recovery`, `keep_origin_of_restored_token_and_replace_only_a_substitute`, `skip_device_of_fenced_pod_in_volume_map`.
`end_no_token_of_operator_from_before_finalization` first inspected only the driver's predicate, and now issues both kinds of token.
For the fifth fix: `end_no_token_of_operator_whose_event_has_expired_before_finalization`, `end_no_token_of_operator_or_of_unknown_issuer`, `record_issuer_without_tag_or_event`.
