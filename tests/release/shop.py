import sys

from trellis_client import Client

groceries = Client([sys.argv[1]]).session("python")
groceries.add("milk", 2)
ann, eve = (groceries.claim("milk", shopper).outcome for shopper in ("ann", "eve"))
print(ann.verdict, eve.verdict, eve.holder)
