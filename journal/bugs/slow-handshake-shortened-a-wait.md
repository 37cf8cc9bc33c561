# A slow handshake shortened Python's wait for a decrease

Status: fixed.

## How it showed

Found in a test of the client libraries. A TLS handshake took 1.8 s, and the decrease that followed was held up. Another node answered the repeat, and the call returned after its 3 s.
The first copy then arrived, looked only 1.2 s old, and took an add that Bob had made since.

## Cause

The call counted its wait from before it connected, but stamped the copy afterwards.

## Fix

The stamp is from before it connects too, as in TypeScript.

## Test

`test_a_copy_is_stamped_before_it_connects`, in `clients/python/tests/test_node.py`. The test on a secured cluster passes too.

## Cost

A decrease whose connection takes over 2 s to make is refused once, and sent again.
