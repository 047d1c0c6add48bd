/** The record from which a later process resumes an instruction: a checksum, then the fields of the instruction. */
import type { Cluster } from "../cluster/cluster.js";
import { ClientError } from "../errors.js";
import { decodeAttributes } from "../wire/attributes.js";
import { ByteReader, DIGEST_BYTES, computeHash, encodeBytes, encodeLong, encodeShortBytes } from "../wire/encoding.js";
import { createEncodedInstruction } from "../wire/envelope.js";
import type { NumberedInstruction } from "./instruction.js";

type Owner = Pick<Cluster, "genesis" | "credentials">;

export function encodeRecord(
  owner: Owner,
  { sequence, minOrdinal, attributeItems, payload }: NumberedInstruction,
): Buffer {
  const fields = Buffer.concat([
    encodeLong(sequence),
    encodeLong(minOrdinal),
    encodeShortBytes(attributeItems),
    encodeBytes(payload),
  ]);
  return Buffer.concat([computeChecksum(owner, fields), fields]);
}

export function decodeRecord(owner: Owner, record: Uint8Array, recordIndex: number): NumberedInstruction {
  const fields = Buffer.from(record.subarray(DIGEST_BYTES));
  if (!computeChecksum(owner, fields).equals(record.subarray(0, DIGEST_BYTES))) {
    const message = `the record at recordIndex=${recordIndex} is damaged, or belongs to another gateway or cluster`;
    throw new ClientError("MALFORMED", message);
  }
  const reader = new ByteReader(fields);
  const sequence = reader.readLong();
  const minOrdinal = reader.readLong();
  const attributeItems = reader.readShortBytes();
  const requestDigest = decodeAttributes(attributeItems).requestDigest!;
  return { ...createEncodedInstruction(reader.readBytes(), attributeItems), requestDigest, sequence, minOrdinal };
}

/** Its tag is also the format's version. */
function computeChecksum({ genesis, credentials }: Owner, fields: Buffer): Buffer {
  return computeHash("instruction-record-1", genesis.clusterId, credentials.clientId, fields);
}
