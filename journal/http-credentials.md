# Client certificates and token rotation

**Problem.** Both HTTP services had one bearer token, which changed only with a restart, and no way to tie a caller to a bank's certificate authority.

| Decision | Rejected | Reason |
|---|---|---|
| A certificate is needed beside the token | A certificate in place of it | A bank's authority usually issues for every service, and each of them could then pay |
| The handshake asks for a certificate, and the request requires it | Requiring it in the handshake | Probes of load balancers and Kubernetes have none |
| Each request checks the expiry, and the chain once per session and version of the file | The handshake alone | A busy connection never ends, so removing an issuer would not stop its callers |
| One token per line | One token | Replacing a single token refuses either the old or the new callers for a while |
| The three inputs reload independently | Together | A bad authority file would hold back a renewed certificate until it expired |

Revocation lists are not read, and no subject is matched. To exclude one caller, replace the token or its issuer.
