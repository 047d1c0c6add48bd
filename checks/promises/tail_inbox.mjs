// Prints an inbox like `nauset inbox tail`. Arguments: genesis_file member_index key_file keyring_directory entry_count
import { Credentials, Genesis, InboxReader, Keyring } from "../../clients/typescript/dist/src/index.js";

const [genesisFile, memberIndex, keyFile, keyringDirectory, entryCount] = process.argv.slice(2);
const credentials = Credentials.readFile("reader", Number(memberIndex), keyFile);
const reader = InboxReader.open(Genesis.readFile(genesisFile), credentials, Keyring.open(keyringDirectory), 0n);
for (let nextOrdinal = 0n; nextOrdinal < BigInt(entryCount); ) {
  const { header, entries, nextIndex, watermarkMillis } = await reader.readBlock();
  for (const { ordinal, entry, status, plaintext } of entries) {
    const numbers = { ordinal: Number(ordinal), position: Number(entry.position), timestamp: Number(header.timestampMillis) };
    console.log(JSON.stringify({ ...numbers, status, payload_base64: plaintext?.toString("base64") ?? null }));
  }
  console.log(JSON.stringify({ watermark: Number(watermarkMillis) }));
  nextOrdinal = nextIndex;
}
reader.close();
