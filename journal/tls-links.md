# TLS links without a channel pipeline

**Problem.** Agents poll their network on their own thread, a gateway holds 15,000 mostly idle connections, and 40,300
handshakes may arrive at once. Listeners may be called only from `poll`.

| Option | Outcome |
| --- | --- |
| Netty channels and `SslHandler` on `ManualIoEventLoop` | Not built. Blocking in the loop dispatches events outside `poll`, so they would need a second queue anyway; the loop is tied to one thread for life; handshakes run on the agent's thread; each flush creates a promise |
| Netty's epoll `IoHandler`, `Socket` and BoringSSL `SSLEngine`, driven directly | Chosen. An event only schedules the socket. Links share scratch buffers and borrow a queue only for left-over bytes. Handshake steps run on a shared pool. The one allocation left is the `SSLEngineResult` of each TLS record |

## Wrong assumptions about the library
- Submitting an empty interest removes a socket from epoll for good; a later submit fails with `ENOENT`. The socket is now
  registered again.
- One `unwrap` can finish the handshake and return application data. Treating that as an error broke 39 of 40
  connections of a JDK client that sent at once. Our own clients never showed it, because they wait for the server.
- `ENOTCONN` is an unchecked exception. A reset by a peer stopped two operators before links caught it.

## Measured
One run at a load average of 40, both ends in one process: 9,000 connections at 3,300 handshakes a second, and 11.7 KB of
resident memory for each end, kernel buffers excluded.
