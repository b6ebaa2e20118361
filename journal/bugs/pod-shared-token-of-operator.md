# A pod got a volume that an operator had mapped on its node

A model tester scheduled a pod beside an open `volume map` device. Both wrote.

**Cause.** `keeps_token` returns any required token of the gateway, and nothing recorded who had asked for it.

**Fix.** From cluster version 7, the controllers record which tokens were issued without `keeps_token`. The driver refuses to publish with such a token, and its unpublish leaves it. Marking the driver's own tokens instead was rejected: an upgrade or a controller recovery would then make the token of a running pod foreign. So a token from before either event is still shared.

**Test.** `neither_share_nor_end_token_of_operator`.
