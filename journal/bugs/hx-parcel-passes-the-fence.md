# A queued parcel could pass `recover`'s fence

Status: mended

**Found by** a tester of 0.4.0, by reading.

**How it showed.** In a test of two nodes, a request that was queued before its sender was fenced was served behind the fence. A relay could so pass on a coordinator's request. No harm was seen in a cluster.

**Cause.** A frame was given its generation as it left, and not as it was filled.

**Fix.** A frame bears the generation in which its parcels were queued.

**Test.** `a_parcel_that_was_queued_before_a_fence_does_not_pass_it`, in `rpc`, and the model `fence`.

**Cost.** One atomic load for each parcel.
