/** The calls of nauset.proto that this client uses. As in protobuf's JSON, 64-bit integers and enums are strings. */
import type { EntryChunk } from "../wire/block.js";
import type { InboxChunk, InboxHeadProof } from "../wire/inbox.js";
import type { ReceiptBatch } from "../wire/receipt.js";

export interface ApiError {
  code: string;
  message: string;
  retryDelayMillis: number;
}

export interface GatewayStatus {
  lowestOpenSequence: string;
  nextOrdinal: string;
  isRevoked: boolean;
  finalSequences: Buffer;
  initialCredit?: string;
  activeValidators?: Buffer;
}

export interface ValidatorStatus {
  phase: string;
  role: string;
  epoch: number;
  lastSignedRound: string;
  quorumRound: string;
  certifiedHeight: string;
  checkpoint: Buffer;
}

export interface SubmitRequest {
  envelopes: Buffer[];
  creditRequest?: { cost: number; hasPriority: boolean };
}

export interface SubmitResponse {
  results: { error: ApiError | null; firstSequence: string; payloadCount: number }[];
  credit: { limit: string; supply: string; batchMillis?: number } | null;
}

/** By method name, the request and the reply. */
export interface UnaryCalls {
  GetReceipt: [{ sequence: string }, ReceiptBatch];
  GetGatewayStatus: [{ listFinalSequences?: boolean }, GatewayStatus];
  GetStatus: [object, ValidatorStatus];
  GetEpochs: [{ knownEpoch: number }, { proofs: Buffer[] }];
  GetDirectory: [{ knownVersion: number }, { checkpoint: Buffer; version: number; publications: Buffer }];
  GetInboxHead: [{ knownHeight: string }, { head: InboxHeadProof | null; endOrdinal: string }];
}

export interface StreamCalls {
  WatchReceipts: [{ fromOrdinal: string }, ReceiptBatch & { epoch: number }];
  ReadEntries: [{ fromPosition: string }, EntryChunk];
  ReadInbox: [{ fromOrdinal: string }, InboxChunk];
}

export interface SubmitStream {
  /** The caller bounds what it writes. */
  writeRequest(request: SubmitRequest): void;
  responses: AsyncIterable<SubmitResponse>;
}

/** An authenticated connection to one validator. A call fails once its signal is aborted. */
export interface Channel {
  callUnary<Name extends keyof UnaryCalls>(
    name: Name,
    request: UnaryCalls[Name][0],
    signal: AbortSignal,
  ): Promise<UnaryCalls[Name][1]>;

  openStream<Name extends keyof StreamCalls>(
    name: Name,
    request: StreamCalls[Name][0],
    signal: AbortSignal,
  ): AsyncIterable<StreamCalls[Name][1]>;

  openSubmitStream(signal: AbortSignal): SubmitStream;

  /** Calls in progress continue until their signals are aborted. */
  close(): void;
}

/** Returns the ErrorCode that a validator gave for a failed call, if it gave one. */
export function getApiErrorCode(error: unknown): string | undefined {
  return (error as { apiError?: ApiError } | undefined)?.apiError?.code;
}
