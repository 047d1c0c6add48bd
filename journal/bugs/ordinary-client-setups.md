# Five ordinary set-ups failed

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| `NoSuchMethodError` in an application with gRPC | jblst declares Guava 18, and the shaded client leaves jblst outside. Maven preferred that Guava to a framework's at the same depth | Exclude it: no class of jblst names Guava. `scripts/test-release` lists every library that an application gets, so a new one fails it | Exporting a current Guava would still displace the application's version. An exclusion in `nauset-protocol` or `nauset-client` did not reach applications, so it is in the parent POM |
| Java bypassed a proxy | The resolver skipped gRPC's detector for IP literals, and that detector ignores hosts with an underscore | Ask the JDK's `ProxySelector` for every host | Passing the detector a name without the underscore would break `http.nonProxyHosts` |
| TypeScript bypassed a proxy | `fetchCertificate` opened its own socket | Take the route from grpc-js's `mapProxyName`. It is internal to that package, so a cluster test covers it | A proxy library reads other variables than grpc-js, so the two connections could differ |
| "Multiple garbage collectors selected" | The JVM combines collector flags instead of taking the last | The launcher disables the collectors that the user has not chosen. Validators, which Java code also starts, get G1 through `AlwaysActAsServerClassMachine` | Ergonomics alone: no flag makes the parallel collector the default |
| Times from `date`, PostgreSQL or `strftime("%z")` were refused | Two call sites each used one JDK format | `IsoTimes` reads the extended and basic formats, a space, a decimal comma and every form of offset | Zone abbreviations and times without an offset are ambiguous, and stay errors |

Links in the release archive's manual pointed to the journal and the README's known issues, which it lacked. It now has both, and
`checks/markdown_links.py` checks each link and anchor of the unpacked manual.
