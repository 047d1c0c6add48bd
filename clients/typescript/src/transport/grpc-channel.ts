/** A Channel over gRPC and TLS. */
import { fileURLToPath } from "node:url";
import * as grpc from "@grpc/grpc-js";
import { type MessageTypeDefinition, type MethodDefinition, loadSync } from "@grpc/proto-loader";
import { addAbortListener } from "../clock.js";
import type { Credentials } from "../wire/credentials.js";
import { V4_PROTOCOL_VERSION, VerificationError } from "../wire/encoding.js";
import { type CommitteeMember, getGenesisMember } from "../wire/epoch.js";
import type { Genesis } from "../wire/genesis.js";
import type { ApiError, Channel, StreamCalls, SubmitResponse, SubmitStream, UnaryCalls } from "./channel.js";
import { selectRoute } from "./socket.js";
import { fetchCertificate, verifyEndorsement } from "./tls.js";

const PROTO_FILE = fileURLToPath(new URL("../../../nauset.proto", import.meta.url));
const DEFINITIONS = loadSync(PROTO_FILE, { longs: String, enums: String, defaults: true });
export const SERVICE = DEFINITIONS["nauset.v1.Nauset"] as grpc.ServiceDefinition;
export const API_ERROR_TYPE = DEFINITIONS["nauset.v1.ApiError"] as MessageTypeDefinition<object, ApiError>;
const HANDSHAKE_TIMEOUT_MILLIS = 30_000;

const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  // TLS forbids an IP address as the server name, and the name is not checked.
  "grpc.ssl_target_name_override": "nauset",
  // Otherwise a channel that replaces a silent one could get its connection.
  "grpc.use_local_subchannel_pool": 1,
  // The default of 64 KiB would limit a stream to 640 KB/s at a round trip of 100 ms.
  "grpc-node.flow_control_window": 8 << 20,
  "grpc.enable_channelz": 0,
  "grpc.enable_retries": 0,
  // selectRoute has applied the proxy variables.
  "grpc.enable_http_proxy": 0,
};

export class GrpcChannel implements Channel {
  private constructor(
    private readonly client: grpc.Client,
    private readonly metadata: grpc.Metadata,
  ) {}

  /** @param epoch the epoch whose committee has member */
  static async open(
    genesis: Genesis,
    credentials: Credentials,
    epoch: number,
    { memberIndex, clientAddress, validatorKey }: CommitteeMember,
    signal?: AbortSignal,
    proxyAddress?: string,
  ): Promise<GrpcChannel> {
    const certificate = await fetchCertificate(clientAddress, HANDSHAKE_TIMEOUT_MILLIS, signal, proxyAddress);
    verifyEndorsement(genesis, memberIndex, certificate, validatorKey);
    const channelCredentials = grpc.credentials.createSsl(Buffer.from(certificate.toString()), null, null, {
      checkServerIdentity: (_host, presented) =>
        presented.raw.equals(certificate.raw) ? undefined : new VerificationError("the certificate has changed"),
    });
    const isGenesisKey =
      memberIndex < genesis.document.members.length &&
      getGenesisMember(genesis, memberIndex).validatorKey.equals(validatorKey);
    const token = credentials.signToken(genesis.clusterId, memberIndex, isGenesisKey ? undefined : validatorKey);
    const metadata = new grpc.Metadata();
    metadata.set("nauset-token-bin", token);
    metadata.set("nauset-epoch", `${epoch}`);
    metadata.set("nauset-protocol-version", `${V4_PROTOCOL_VERSION}`);
    const { target, extraOptions } = selectRoute(clientAddress, proxyAddress);
    const options = { ...CHANNEL_OPTIONS, ...extraOptions };
    return new GrpcChannel(new grpc.Client(`dns:${target.path}`, channelCredentials, options), metadata);
  }

  callUnary<Name extends keyof UnaryCalls>(name: Name, request: UnaryCalls[Name][0], signal: AbortSignal) {
    const { path, requestSerialize, responseDeserialize } = getMethod<UnaryCalls[Name][1]>(name);
    return new Promise<UnaryCalls[Name][1]>((resolve, reject) => {
      signal.throwIfAborted();
      const call = this.client.makeUnaryRequest(
        path,
        requestSerialize,
        responseDeserialize,
        request,
        this.metadata,
        (error, reply) => {
          removeListener();
          reply === undefined ? reject(attachApiError(error!)) : resolve(reply);
        },
      );
      const removeListener = addAbortListener(signal, () => call.cancel());
    });
  }

  openStream<Name extends keyof StreamCalls>(name: Name, request: StreamCalls[Name][0], signal: AbortSignal) {
    const { path, requestSerialize, responseDeserialize } = getMethod<StreamCalls[Name][1]>(name);
    const call = this.client.makeServerStreamRequest(
      path,
      requestSerialize,
      responseDeserialize,
      request,
      this.metadata,
    );
    return readReplies<StreamCalls[Name][1]>(call, signal);
  }

  openSubmitStream(signal: AbortSignal): SubmitStream {
    const { path, requestSerialize, responseDeserialize } = getMethod<SubmitResponse>("Submit");
    const call = this.client.makeBidiStreamRequest(path, requestSerialize, responseDeserialize, this.metadata);
    return { writeRequest: (request) => call.write(request), responses: readReplies(call, signal) };
  }

  close(): void {
    this.client.close();
  }
}

function getMethod<Reply>(name: string): MethodDefinition<object, Reply> {
  const method = SERVICE[name] as unknown as MethodDefinition<object, Reply>;
  return { ...method, responseDeserialize: (message) => detachBuffers(method.responseDeserialize(message)) };
}

/** A decoded field is a view of its message, so a retained one would keep a liar's padding in memory. */
function detachBuffers<Value>(value: Value): Value {
  if (Buffer.isBuffer(value)) {
    return Buffer.from(value) as Value;
  }
  if (typeof value === "object" && value !== null) {
    for (const key of Object.keys(value) as (keyof Value)[]) {
      value[key] = detachBuffers(value[key]) as never;
    }
  }
  return value;
}

/** Cancels the call when signal is aborted or the iteration ends. */
function readReplies<Reply>(call: grpc.ClientReadableStream<Reply>, signal: AbortSignal): AsyncIterable<Reply> {
  // gRPC emits a failure without destroying the stream, so an iteration that starts later would not see it.
  let failure: grpc.ServiceError | undefined;
  const status = new Promise((resolve) =>
    call.on("error", (error: grpc.ServiceError) => (failure = error)).on("status", resolve),
  );
  const removeListener = addAbortListener(signal, () => call.cancel());
  return (async function* () {
    try {
      yield* call;
      await status;
      if (failure !== undefined) {
        throw failure;
      }
    } catch (error) {
      throw attachApiError(error as grpc.ServiceError);
    } finally {
      removeListener();
      call.cancel();
    }
  })();
}

function attachApiError(error: grpc.ServiceError): grpc.ServiceError {
  const [trailer] = error.metadata?.get("nauset-error-bin") ?? [];
  try {
    return trailer === undefined
      ? error
      : Object.assign(error, { apiError: API_ERROR_TYPE.deserialize(trailer as Buffer) });
  } catch {
    return error; // An undecodable trailer means UNAVAILABLE, like an absent one.
  }
}
