# A repeated offer gave a first answer a later list

Found by the simulator, in seed 2061, once its network repeated offers too. Real nodes were safe only because their transport drops copies.

**How it showed.** A claim took position 86. Its first answer had the list of position 87, and a token that had seen that.

**Cause.** The leader took the copy for a client's retry, and answered from the record. The coordinator had made only one offer, and so believed that the step was another's.

**Fix.** It believes that only if the outcome's stamp is from before its offer. Otherwise it waits for the step, as it does after a second offer.

**Test.** `a_repeated_offer_gives_a_first_answer_no_later_list`.

**Cost.** A retry at a lagging replica waits for that replica's log, if its first copy was stamped later than the retry's own clock shows.
