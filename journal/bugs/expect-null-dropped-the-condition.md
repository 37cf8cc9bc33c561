# `"expect": null` bought without a condition

Found by a model testing the node's guards.

**How it showed.** A checkout with `null` won whatever the list had, and one with a name twice went by the last value. An admin's long body got a 413 in plain text, `accept-loss` took a shard that does not exist, and an unknown field of `Requests` ended a pipeline.

**Cause.** Serde reads `null` as an absent option, and a map keeps a key's last value.

**Fix.** All but the last get an error of the API's. The unknown field is skipped.

**Test.** `a_mistake_in_expect_drops_no_condition`, `a_batch_of_requests_may_have_fields_of_a_later_release`, `ingress-08`.
