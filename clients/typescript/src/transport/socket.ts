/** TCP connections that take the same route as those of gRPC. */
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { type Socket, connect } from "node:net";
// Only gRPC's own reading of the proxy variables guarantees the same route.
import { mapProxyName } from "@grpc/grpc-js/build/src/http_proxy.js";

/** Connects to address, through the HTTP CONNECT proxy that the environment configures for it, if any. */
export async function openSocket(address: string, signal: AbortSignal): Promise<Socket> {
  const { target, extraOptions } = mapProxyName({ scheme: "dns", path: address }, {});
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
  const [response, socket] = (await once(tunnel, "connect", { signal })) as [IncomingMessage, Socket];
  if (response.statusCode !== 200) {
    socket.destroy();
    throw new Error(`proxy=${target.path} refused address=${address} with status=${response.statusCode}`);
  }
  return socket;
}
