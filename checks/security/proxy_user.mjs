// Submits one payment with the TypeScript client, and reads it back. Arguments: the cluster's directory, the proxy's address.
import { Credentials, EntryReader, Gateway, Genesis } from "../../clients/typescript/dist/src/index.js";

const [directory, proxyAddress] = process.argv.slice(2);
const genesis = Genesis.readFile(`${directory}/genesis.json`);
const options = { proxyAddress, preferredValidator: 3 };
const gateway = await Gateway.open(genesis, Credentials.readFile("gateway", 2, `${directory}/gateways/2.key`), options);
const { receipt } = await gateway.submit({ payload: Buffer.from("pay from TypeScript") });
gateway.close();
const reader = EntryReader.open(genesis, Credentials.readFile("reader", 0, `${directory}/reader.key`), receipt.position, options);
console.log((await reader.readBlock()).entries[0].payload.toString());
reader.close();
