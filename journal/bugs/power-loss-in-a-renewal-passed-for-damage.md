# A loss of power during the log's renewal passed for damage

Found by a model that cut the power under real nodes.

**How it showed.** The power went in either sync of `log/tail` during a renewal. The next start called the log damaged, and a lone node served nothing until `accept-loss`.

**Cause.** A start takes a torn slot of the tail for proof of one more frame of at least 32 bytes, since a commit writes a slot only after its frame is synced.
A renewal writes a frame of 24 bytes and then both slots, so the start found a hole where nothing had been written.

**Fix.** A start already wrote both slots with `has_whole_tail` cleared in the head. Both now use `Log::replace_tail`, which clears it, puts the log's end in the head, and sets it again.

**Tests.** `a_loss_of_power_at_any_call_of_a_renewal_is_no_damage`, and the case `machines-01`. The property test of crashes drew every call of the log but `renew`. It now draws that too, and fails without the fix.

**Cost.** Four more syncs of the head every 20 minutes.
