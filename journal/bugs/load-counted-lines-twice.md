# A second load counted lines twice

A model testing the operator's tools found it.

**How it showed.** A load went through a region that was cut off, and was stopped with that node. A second run exited with 0, shoppers checked out, and the node returned. Up to 256 lists showed again what was bought.

**Cause.** The first run's `set` was another edit, which neither the second run nor the checkout had seen.

**Fix.** A load reads each list from every region before it sends anything, and stops if one is not heard. See [the decision](../loading.md).

**Test.** `loads-01`.

**Cost.** A load needs every region, and two ordered reads for each list.
