/** Authentication of a validator by the endorsement in its certificate. */
import type { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { connect } from "node:tls";
import { ed25519 } from "@noble/curves/ed25519.js";
import { ByteReader, VerificationError, createSignedMessage, encodeInteger } from "./encoding.js";
import type { Genesis } from "./genesis.js";

/** The DER from the extension's identifier up to its content. */
const EXTENSION_PREFIX = Buffer.from(
  "06212a864886f71401be40937a81a25182de5db82a81906482c25b84c7c82081cea94104440442",
  "hex",
);

export function verifyEndorsement(genesis: Genesis, validatorIndex: number, certificate: X509Certificate): void {
  // A search suffices: wherever the signature is, it is only valid for the public key that the TLS library parsed.
  const offset = certificate.raw.indexOf(EXTENSION_PREFIX);
  if (offset < 0) {
    throw new VerificationError("the certificate has no validator endorsement");
  }
  const reader = new ByteReader(certificate.raw.subarray(offset + EXTENSION_PREFIX.length));
  const publicKey = certificate.publicKey.export({ type: "spki", format: "der" });
  const message = createSignedMessage(
    genesis.clusterId,
    "tls-endorsement",
    encodeInteger(validatorIndex, 2),
    publicKey,
  );
  const validatorKey = Buffer.from(genesis.getMember(validatorIndex).validator_public_key, "hex");
  if (
    reader.readInteger(2) !== validatorIndex ||
    !ed25519.verify(reader.readFixedBytes(64), message, validatorKey, { zip215: false })
  ) {
    throw new VerificationError(`the certificate is not endorsed by validatorIndex=${validatorIndex}`);
  }
}

/** Returns the server's unverified certificate. Sends nothing after the handshake. */
export async function fetchCertificate(
  address: string,
  timeoutMillis: number,
  signal?: AbortSignal,
): Promise<X509Certificate> {
  const separatorIndex = address.lastIndexOf(":");
  const socket = connect({
    host: address.slice(0, separatorIndex).replace(/^\[|\]$/g, ""),
    port: Number(address.slice(separatorIndex + 1)),
    minVersion: "TLSv1.3",
    ALPNProtocols: ["h2"],
    rejectUnauthorized: false,
  });
  const timer = setTimeout(
    () => socket.destroy(new Error(`no TLS handshake with address=${address} within timeoutMillis=${timeoutMillis}`)),
    timeoutMillis,
  );
  try {
    await once(socket, "secureConnect", { signal });
    const certificate = socket.getPeerX509Certificate();
    if (certificate === undefined) {
      throw new VerificationError(`address=${address} presented no certificate`);
    }
    return certificate;
  } finally {
    clearTimeout(timer);
    socket.destroy();
  }
}
