export type { Attributes } from "./attributes.js";
export {
  type BlockHeader,
  type Entry,
  type Receipt,
  verifyCheckpoint,
  verifyEntries,
  verifyReceipts,
} from "./block.js";
export { RefusalError, ValidatorConnection } from "./connection.js";
export { Credentials, EntryKind } from "./credentials.js";
export type { GatewayCursor } from "./cursor.js";
export { VerificationError } from "./encoding.js";
export { Genesis } from "./genesis.js";
export { ConflictError, RevokedError } from "./outcome.js";
