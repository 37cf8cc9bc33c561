# The baseline

`43361d4`, tagged `baseline`, is the first commit that ran the peak's mix from end to end. Later speed work is
measured against it, in [three-commits](three-commits.md). It already had the claim in one round trip.

All runs had a machine of 32 cores to themselves, for five nodes, the proxy and the generator.
They are kept in [baseline.json](reports/baseline.json).

    git checkout baseline && cargo build --release
    target/release/trellis bench scenarios/peak.toml --scale 0.02

| Scale | Operations a second | Violations, failed | Edit p99, ms | Read p99, ms | Claim p99, ms | CPU, µs each |
|---|---|---|---|---|---|---|
| *To hold* | | *0, 0* | *under 25* | | *under 480* | |
| 0.02 | 24,400 | 0, 0 | 6.8 | 3.1 | 162 | 160 |
| 0.05, with 4 GiB a node | 61,000 | 0, 0 | 10.2 | 4.6 | 165 | 91 |
| 0.1, with 4 threads and 16 GiB a node | 122,000 | 0, 0 | **37** | 7.1 | 212 | 82 |

**The highest scale that it held is 0.05**, of these three, with one run of each. With only a tenth of the lists it
held the rates of 0.2, [three times](reports/in-turn.json). So its limit here was the size of the data, not the rate.
