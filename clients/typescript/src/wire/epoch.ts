/** The committee of an epoch, and the proofs that lead from the genesis file to it. */
import { ed25519 } from "@noble/curves/ed25519.js";
import { verifyCheckpoint } from "./checkpoint.js";
import {
  ByteReader,
  DIGEST_BYTES,
  VerificationError,
  computeHash,
  createEpochSignedMessage,
  encodeInteger,
  encodeLong,
} from "./encoding.js";
import { type Genesis, type IntegerParameters, LEADING_PARAMETERS, TRAILING_PARAMETERS } from "./genesis.js";

const START_RECORD_TYPE = 192;
const READY_STATEMENT_TYPE = 3;
const PUBLIC_KEY_BYTES = 32;
const BLS_KEY_BYTES = 96;

export interface CommitteeMember {
  memberIndex: number;
  name: string;
  clientAddress: string;
  validatorKey: Buffer;
  memberKey: Buffer;
}

export interface Committee {
  epoch: number;
  protocolVersion: number;
  parameters: IntegerParameters;
  members: CommitteeMember[];
  /** The count of all present and former members. */
  nextMemberIndex: number;
}

export function getGenesisMember(genesis: Genesis, memberIndex: number): CommitteeMember {
  const member = genesis.getMember(memberIndex);
  return {
    memberIndex,
    name: member.name,
    clientAddress: member.client_address,
    validatorKey: Buffer.from(member.validator_public_key, "hex"),
    memberKey: Buffer.from(member.member_public_key, "hex"),
  };
}

export function createGenesisCommittee(genesis: Genesis): Committee {
  return {
    epoch: 0,
    protocolVersion: genesis.protocolVersion,
    parameters: genesis.document.parameters,
    nextMemberIndex: genesis.document.members.length,
    members: genesis.document.members.map((_member, index) => getGenesisMember(genesis, index)),
  };
}

export function computeFaultBound(validatorCount: number): number {
  return Math.floor((validatorCount - 1) / 3);
}

export function computeQuorumSize(validatorCount: number): number {
  return validatorCount - computeFaultBound(validatorCount);
}

/** Returns the committee of the epoch after previous, and the height of the last block of previous. */
export function verifyEpochProof(
  genesis: Genesis,
  previous: Committee,
  proof: Buffer,
): { committee: Committee; height: bigint } {
  const reader = new ByteReader(proof);
  const recordType = reader.readInteger(1);
  const statementOffset = reader.getOffset();
  const statementType = reader.readInteger(1);
  const counter = reader.readLong();
  const committee = readCommittee(reader);
  reader.readFixedBytes(1 + 8); // The keeps-shares flag and the reset timestamp.
  const startDigest = computeHash("control-record", proof.subarray(statementOffset, reader.getOffset()));
  const approvals = reader.readList(() => ({
    memberIndex: reader.readInteger(2),
    signature: reader.readFixedBytes(64),
  }));
  const keysOffset = reader.getOffset();
  reader.readFixedBytes(2 * BLS_KEY_BYTES);
  reader.readList(() => reader.readFixedBytes(BLS_KEY_BYTES)); // The beacon share keys.
  reader.readList(() => reader.readFixedBytes(BLS_KEY_BYTES)); // The checkpoint share keys.
  const keys = proof.subarray(keysOffset, reader.getOffset());
  const batchPrefix = reader.readFixedBytes(DIGEST_BYTES);
  const header = verifyCheckpoint(genesis, proof.subarray(reader.getOffset()));

  const readyType = encodeInteger(READY_STATEMENT_TYPE, 1);
  const readyDigest = computeHash("control-record", readyType, encodeLong(counter + 1n), startDigest, keys);
  if (
    recordType !== START_RECORD_TYPE ||
    statementType !== 0 ||
    committee.epoch !== previous.epoch + 1 ||
    !computeHash("control-batch", batchPrefix, readyDigest).equals(header.batchDigest)
  ) {
    throw new VerificationError(`the block at height=${header.height} does not start epoch=${previous.epoch + 1}`);
  }
  const message = createEpochSignedMessage(genesis.clusterId, previous.epoch, "control-record", startDigest);
  const approvalCount = previous.members.filter(({ memberIndex, memberKey }) => {
    const approval = approvals.find((candidate) => candidate.memberIndex === memberIndex);
    return approval !== undefined && ed25519.verify(approval.signature, message, memberKey, { zip215: false });
  }).length;
  const quorumSize = computeQuorumSize(previous.members.length);
  if (approvalCount < quorumSize) {
    throw new VerificationError(`epoch=${committee.epoch} has approvalCount=${approvalCount}; expected ${quorumSize}`);
  }
  return { committee, height: header.height };
}

function readCommittee(reader: ByteReader): Committee {
  const epoch = reader.readInteger(4);
  const protocolVersion = reader.readInteger(2);
  const parameters = {} as IntegerParameters;
  LEADING_PARAMETERS.forEach((name) => (parameters[name] = reader.readInteger(4)));
  reader.readBytes(); // The parameter fixed_votes.
  TRAILING_PARAMETERS.forEach((name) => (parameters[name] = reader.readInteger(4)));
  const members = reader.readList(() => {
    const memberIndex = reader.readInteger(2);
    const name = reader.readBytes().toString();
    reader.readBytes(); // The peer address.
    const clientAddress = reader.readBytes().toString();
    const validatorKey = reader.readFixedBytes(PUBLIC_KEY_BYTES);
    const memberKey = reader.readFixedBytes(PUBLIC_KEY_BYTES);
    reader.readFixedBytes(1); // The absent flag.
    return { memberIndex, name, clientAddress, validatorKey, memberKey };
  });
  return { epoch, protocolVersion, parameters, members, nextMemberIndex: reader.readInteger(2) };
}
