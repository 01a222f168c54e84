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

## Records without `SSLEngine`
A prototype that called AES-GCM directly saved 3 µs of 4.1 for each frame and side. The first step was to keep BoringSSL's
record layer and drop only the Java around it: three JNI calls for each direction, and no allocation.

One thread echoed 200 bytes over 300 connections, both builds at once on a loaded machine, three runs of two rounds. CPU
time for a round trip, which is two sides, in µs:

| Build | All | User |
| --- | --- | --- |
| `SSLEngine` | 21.6, 21.9, 24.2, 24.4, 23.3, 24.4 | 7.1, 7.2, 8.3, 8.7, 7.9, 8.9 |
| `SSL_read` and `SSL_write` | 18.3, 19.7, 23.1, 22.7, 22.3, 21.9 | 4.9, 4.6, 7.5, 7.2, 7.1, 6.6 |

That is about 1 µs a side, or 8%. A profile afterwards had 72% in the kernel, 16% in BoringSSL and 4% in libc, so a record
layer of our own could gain about 1 µs more. It was not built. Neither BoringSSL's binding nor the Corretto provider exports
its AES-GCM symbols, the JDK's `Cipher` (2.0 µs) is no faster than what is left, and the system's libcrypto would be a new
requirement for every SDK user.

The binding cannot start a key update either. A link therefore ends after a random 128 to 256 GiB and reconnects, which
every protocol on top already survives. The random limit keeps the leader's two follower links from ending together.
