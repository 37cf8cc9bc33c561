# Restarted nodes never connected over a narrow path

A model testing real networks found it. The path between regions dropped packets of over 1,400 bytes without a word. Open connections adapted, but a restarted node never ordered again.

QUIC begins inside the TCP socket of the handshake, and probes its packet size there. TCP sent a full segment, lost it, and sent it again for ever. The word that UDP works was queued behind it.

Both the dialler and the listener now cap the segment size at 1,220 bytes. Turning QUIC's probes off in the tunnel would not do: two short packets fill a segment too, and a tunnel may be all there is.
It costs a tunnel about 1% more in headers. `reports-04` shows it. No earlier test had a path that drops by size.
