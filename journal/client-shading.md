# The client library beside an application's dependencies

Spring Boot's dependency management replaced the library's Netty version, and the example gateway failed.

| Option | Result |
|---|---|
| Document the required versions | An application cannot always change its framework's |
| `grpc-netty-shaded` | Leaves gRPC, protobuf and Jackson exposed, and gives validators a second Netty |
| Shade in every build | Writes a 24 MB jar that only applications need |
| Shade in `scripts/package`, under the same Maven coordinates | Chosen |

The two JNI libraries cannot be relocated, and BouncyCastle's jars are signed, so they remain ordinary dependencies, as does
SLF4J. Netty finds its native libraries only if their file names carry the relocation prefix.
