# Unread pipelines stopped other households on a gateway's connection

A model testing the guards found it behind HAProxy with `http-reuse always` (`guards-07`), and named a cause by reading: a connection's window is two streams' windows,
and a pipeline that waits keeps its own full.

That cause is real. `guards-09` shows it with a gateway that always reads its socket. On a connection that carries several households, a pipeline that waits now goes on reading, into memory that its
household pays for, and is ended beyond 16 MiB. A larger window for the connection was rejected, since whatever waits in it is memory that no account sees.

**It did not cure `guards-07`.** In that failure `ss` shows 45 KB unread in HAProxy's own socket, and 152 KB waiting in the node's. HAProxy 2.6 grants a stream more than it can buffer, and stops reading the
whole connection when the next frame is for a client that takes nothing. Whatever the node sends after that, a reset too, lies behind that frame.

| Thought of | Why not |
|---|---|
| Close a gateway's connection that takes nothing for a second | The neighbour's calls fail instead of hanging |
| Refuse a second household's pipeline on one connection | It breaks every gateway that shares connections soundly |
| Bound what a household has unread on a gateway's connection | The bound must be below HAProxy's buffer of 16 KB, and the node learns what was read only from the stream's window. The HTTP library does not show that, and a peer may put off its update until half of the window is used, so a sound gateway would hang. By reading; not built |
| Send GOAWAY after each pipeline opens | A node cannot tell a gateway from a client until it is too late, and clients would need a connection for each |

We called that a limit, and a model that tried to refute it did. With a shim before the node, the case passes if HAProxy is allowed one stream on a connection, or is sent GOAWAY after each request.
HAProxy's SETTINGS look distinctive enough to do that for it alone. That is not built: it would take sharing away from every HAProxy, also from those that are set up soundly.

With HAProxy's default, `http-reuse safe`, the same case passes. The manual says so, and `guards-07` stays an expected failure.
