/** TCP connections that take the same route as those of gRPC. */
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { type Socket, connect } from "node:net";
// Only gRPC's own reading of the proxy variables guarantees the same route.
import { type ProxyMapResult, mapProxyName } from "@grpc/grpc-js/build/src/http_proxy.js";

/** Returns the first hop and gRPC's options for the tunnel. Without proxyAddress, the environment may name a proxy. */
export function selectRoute(address: string, proxyAddress?: string): ProxyMapResult {
  return proxyAddress === undefined
    ? mapProxyName({ scheme: "dns", path: address }, {})
    : { target: { scheme: "dns", path: proxyAddress }, extraOptions: { "grpc.http_connect_target": `dns:${address}` } };
}

/** Connects to address, through the HTTP CONNECT proxy of its route, if any. */
export async function openSocket(address: string, signal: AbortSignal, proxyAddress?: string): Promise<Socket> {
  const { target, extraOptions } = selectRoute(address, proxyAddress);
  const separatorIndex = target.path.lastIndexOf(":");
  const firstHop = {
    host: target.path.slice(0, separatorIndex).replace(/^\[|\]$/g, ""),
    port: Number(target.path.slice(separatorIndex + 1)),
  };
  if (extraOptions["grpc.http_connect_target"] === undefined) {
    return connect(firstHop);
  }
  const login = extraOptions["grpc.http_connect_creds"];
  const headers = {
    Host: address,
    ...(login && { "Proxy-Authorization": `Basic ${Buffer.from(login).toString("base64")}` }),
  };
  const tunnel = request({ ...firstHop, method: "CONNECT", path: address, headers, agent: false, signal });
  // An abort is also emitted as an error, after once() has stopped listening.
  tunnel.on("error", () => {}).end();
  const [response, socket] = (await once(tunnel, "connect", { signal }).catch((cause: Error) => {
    throw new Error(`proxy=${target.path} opened no tunnel to address=${address}: ${cause.message}`, { cause });
  })) as [IncomingMessage, Socket];
  if (response.statusCode !== 200) {
    socket.destroy();
    throw new Error(`proxy=${target.path} refused address=${address} with status=${response.statusCode}`);
  }
  return socket;
}
