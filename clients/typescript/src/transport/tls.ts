/** Authentication of a validator by the endorsement in its certificate. */
import type { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { type TLSSocket, connect } from "node:tls";
import { ed25519 } from "@noble/curves/ed25519.js";
import { ByteReader, VerificationError, createSignedMessage, encodeInteger } from "../wire/encoding.js";
import { getGenesisMember } from "../wire/epoch.js";
import type { Genesis } from "../wire/genesis.js";
import { openSocket } from "./socket.js";

/** The DER from the extension's identifier up to its content. */
const EXTENSION_PREFIX = Buffer.from(
  "06212a864886f71401be40937a81a25182de5db82a81906482c25b84c7c82081cea94104440442",
  "hex",
);

/** The identifier of the extension with the signatures of further keys. */
const FURTHER_EXTENSION_ID = Buffer.from(
  "06212a864886f71401be40937a81a25182de5db82a81906482c25b84c7c82081cea942",
  "hex",
);
const SIGNATURE_BYTES = 64;

export function verifyEndorsement(
  genesis: Genesis,
  validatorIndex: number,
  certificate: X509Certificate,
  validatorKey = getGenesisMember(genesis, validatorIndex).validatorKey,
): void {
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
  if (
    reader.readInteger(2) !== validatorIndex ||
    ![reader.readFixedBytes(SIGNATURE_BYTES), ...readFurtherSignatures(certificate)].some((signature) =>
      ed25519.verify(signature, message, validatorKey, { zip215: false }),
    )
  ) {
    throw new VerificationError(`the certificate is not endorsed by validatorIndex=${validatorIndex}`);
  }
}

function readFurtherSignatures(certificate: X509Certificate): Buffer[] {
  const offset = certificate.raw.indexOf(FURTHER_EXTENSION_ID);
  if (offset < 0) {
    return [];
  }
  const reader = new ByteReader(certificate.raw.subarray(offset + FURTHER_EXTENSION_ID.length));
  // Three signatures take less than 256 bytes, so a DER length has one byte, or 0x81 and one byte.
  const readOctetStringLength = () => {
    const length = reader.readFixedBytes(2)[1]!;
    return length === 0x81 ? reader.readInteger(1) : length;
  };
  readOctetStringLength();
  const length = Math.floor(readOctetStringLength() / SIGNATURE_BYTES);
  return Array.from({ length }, () => reader.readFixedBytes(SIGNATURE_BYTES));
}

/** Returns the server's unverified certificate. Sends nothing after the handshake. */
export async function fetchCertificate(
  address: string,
  timeoutMillis: number,
  signal?: AbortSignal,
  proxyAddress?: string,
): Promise<X509Certificate> {
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), timeoutMillis);
  const anySignal = AbortSignal.any(signal ? [signal, timeout.signal] : [timeout.signal]);
  let socket: TLSSocket | undefined;
  try {
    socket = connect({
      socket: await openSocket(address, anySignal, proxyAddress),
      minVersion: "TLSv1.3",
      ALPNProtocols: ["h2"],
      rejectUnauthorized: false,
    });
    await once(socket, "secureConnect", { signal: anySignal });
    const certificate = socket.getPeerX509Certificate();
    if (certificate === undefined) {
      throw new VerificationError(`address=${address} presented no certificate`);
    }
    return certificate;
  } catch (error) {
    throw timeout.signal.aborted
      ? new Error(`no TLS handshake with address=${address} within timeoutMillis=${timeoutMillis}`, { cause: error })
      : error;
  } finally {
    clearTimeout(timer);
    socket?.destroy();
  }
}
