# Separating the product from its test tools

## The problem

One jar held the servers, the simulator, the load generator and an operator that computes wrong fees on purpose. The
SDK brought 33 jars, among them a certificate issuer and a command-line parser.

## Two jars

| Option | Result |
| --- | --- |
| A second complete jar | Needs no list of contents, but doubles the archive, and the benchmark would not run the shipped jar |
| A jar with only what `lucerna.jar` lacks | 1.1 MB beside 46 MB. Chosen |

The list of contents can go stale, so `JarContentsTest` resolves every class that the project's code uses. It failed on
its first run: the parent pom's managed `test` scope had silently dropped `MemoryVolume` from the tools.

`MemoryVolume` implements `Volume`, and the log's own tests use it. A test module that depends on `core/storage` would
have been a Maven cycle, and a test jar is not built when tests are skipped. So `Volume` got a module of its own.

Relays need a server to dial other ports than its files name. The product keeps only the `PortMapper` service
interface, and the provider that reads `lucerna.redirect.ports` is in the tools.

## Cycles

There were three groups. The engine's root package held both its interfaces and the classes that assemble it, which are
now `engine.factory`. `LocalCluster` created deployments, while provisioning used `LocalCluster`. The third was only a
Javadoc import in `operator.snapshot`.

## The SDK

Bouncy Castle and picocli are optional dependencies of `transport` and `config`, and the modules that use them name
them. A module of its own for `CertificateAuthority` would be cleaner, but the transport's tests need certificates, which
makes a cycle again. The pom of Netty's BoringSSL added the libraries of four platforms that the SDK does not run on.

The SDK now has 24 dependencies, five of them the project's.
Jackson, its TOML format and the Corretto provider stay. The released manual gives SDK users `settlement.Registry`, whose
client needs all three. `AgentLoop`, `EpollNetwork` and `TlsCredentials` kept their package, because a program that
drives its own `SessionGroup` names them.

## Workload files

Workloads share the reading and parsing of `TomlFiles`, but are not bound to records. This was judged from the code, and
binding was not built. Many keys are scaled, inherited from another phase, or checked against another table, and
`--skip-unsupported` must list all unknown keys instead of stopping at the first. With `TableReader` each key is named
once, with its range. Binding would name it in a file record, in a check and in a conversion.

Of 79 variants of a workload, `lucerna.toml` and `settings.toml`, as editors and people save them, none was misread.
Two things were fixed: a no-break space gave only "Unknown token", and an empty workload name was accepted.

## Replication formats and offline tools

The archive imported 21 classes of the operator, a library depended on `core/checkpoint`, and the launcher, a "client", depended on three servers.

| Move | Reason |
| --- | --- |
| `core/checkpoint` to `libraries/checkpoint` | The settlement library needs it, and it depends on no other module |
| Entries, cluster state, snapshot files and operator links to `core/replication` | Operators, archives and the offline tools all read them |
| `replay/` to `tools/replay`, and the launcher to `tools/launcher` | No running operator uses them |

After these moves, the renames and the `Rules` record, the traces of simulator seeds 1 to 12 (4,301 lines) equalled those of b9a7f895,
apart from renamed words, object addresses and wall time. They were compared once, and not after each commit. `tools/replay` and the archive
still depend on the operator for its settings and genesis, and the three clients that fetch logs were not merged.
