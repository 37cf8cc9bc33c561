"""Seeds `random` from $TEST_SEED, so that every run of a case draws the same. Ids stay fresh: no two processes may share one."""
import os
import random

TEST_SEED = int(os.environ.get("TEST_SEED", "1"))
random.seed(TEST_SEED)
fresh_bits = random.SystemRandom().getrandbits
