# `can-stop` let the only relay stop

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | With one broken link of three, it let the third node stop, and every claim got `no_majority` |
| Cause | It looked only for peers that were down |
| Fix | A peer that is reached through the stopping region is an obstacle too |
| Test | Case `tools-02` |
| Cost | It says no also where another relay could take over |
